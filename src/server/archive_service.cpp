#include "server/archive_service.h"

#include "format/batch_compaction.h"

namespace rwal {

ArchiveService::ArchiveService(std::unique_ptr<ObjectStore> store, const NodeOptions& options,
                               BatchSource read_local_batches, NodeDriver& driver)
    : store_(std::move(store)),
      runner_{*store_,
              options.log_id,
              std::move(read_local_batches),
              {.object_bytes = options.archive_object_bytes}},
      driver_(driver),
      reader_(*store_, options.log_id) {}

void ArchiveService::submit_job(ArchiveJob job) {
  WorkerPool& thread = job_threads_.at(job.index());
  thread.submit_task([this, job = std::move(job)] {
    const ArchiveJobResult result = runner_.run_job(job);
    driver_.post_event([=](Node& node) { node.handle_archive_result(result); });
  });
}

void ArchiveService::read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) {
  download_thread_.submit_task([=, this] {
    reader_.set_view(view);
    auto batches = reader_.read_batches(request);
    // Each of many readers would otherwise keep a whole chunk in memory.
    if (batches && request.max_bytes < runner_.options.object_bytes / kChunksPerObject / 2)
      batches = compact_batches(*batches);
    driver_.post_event([read_id, batches = std::move(batches)](Node& node) mutable {
      node.handle_read_result(read_id, std::move(batches));
    });
  });
}

void ArchiveService::set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) {
  download_thread_.submit_task([this, epochs] { reader_.set_epoch_history(epochs); });
}

}  // namespace rwal
