#include "server/archive_service.h"

#include "format/batch_compaction.h"
#include "platform/core_yield.h"

namespace rwal {

ArchiveService::ArchiveService(std::unique_ptr<ObjectStore> store, const ReplicaOptions& options,
                               BatchSource read_local_batches, NodeDriver& driver)
    : store_(std::move(store)),
      read_ahead_(std::move(read_local_batches)),
      runner_{*store_,
              options.log_id,
              std::bind_front(&ReadAhead::read_batches, &read_ahead_),
              {.object_bytes = options.archive_object_bytes}},
      driver_(driver),
      reader_(*store_, options.log_id, /*max_cache_bytes=*/32 * kMiB, /*max_scan_count=*/4) {}

void ArchiveService::submit_job(uint64_t job_id, ArchiveJob job) {
  job_threads_.submit_task(
      [this, job_id, job = std::move(job), &transferred_bytes = transferred_bytes_[job_id]] {
        const Duration initial_wait_time = read_core_wait_time();
        ArchiveJobResult result =
            runner_.run_job(job, [&](uint64_t byte_count) { transferred_bytes = byte_count; });
        if (auto* object = std::get_if<Result<PreparedObject>>(&result); object != nullptr && *object)
          (*object)->core_wait_time = read_core_wait_time() - initial_wait_time;
        driver_.post_event(kInitialReplicaId, [=, this](Replica& node) {
          transferred_bytes_.erase(job_id);
          node.handle_archive_result(job_id, result);
        });
      });
}

void ArchiveService::read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) {
  if (idle_readers_.empty()) idle_readers_.push_back(std::make_shared<ArchiveReader>(reader_));
  const std::shared_ptr<ArchiveReader> reader = idle_readers_.back();
  idle_readers_.pop_back();
  download_threads_.submit_task([=, this, epochs = epochs_] {
    reader->set_view(view);
    if (epochs) reader->set_epoch_history(*epochs);
    auto batches = reader->read_batches(request);
    // Each of many readers would otherwise keep a whole chunk in memory.
    if (batches && request.max_bytes < runner_.options.object_bytes / kChunksPerObject / 2)
      batches = compact_batches(*batches);
    driver_.post_event(kInitialReplicaId,
                       [this, reader, read_id, batches = std::move(batches)](Replica& node) mutable {
                         idle_readers_.push_back(reader);
                         node.handle_read_result(read_id, std::move(batches));
                       });
  });
}

void ArchiveService::set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) {
  epochs_ = std::make_shared<const std::vector<EpochHistoryEntry>>(epochs);
}

}  // namespace rwal
