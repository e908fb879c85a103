#include "simulation/archive_driver.h"

#include "archive/upload/job_runner.h"

namespace rwal::simulation {

ArchiveDriver::ArchiveDriver(const PortOwner& owner, const ReplicaOptions& options, BatchSource read_store)
    : owner_(owner),
      read_store_(std::move(read_store)),
      store_(owner.world.object_store),
      options_(options),
      reader_(store_, options_.log_id, options_.max_cache_bytes) {}

void ArchiveDriver::submit_job(uint64_t job_id, ArchiveJob job) {
  transferred_bytes_[job_id] = 0;
  SimulatedObjectStore& store = owner_.world.object_store;
  if (store.drops_job(owner_.process.get_host_index(), job)) return;
  post_call([this, &store, job_id, job = std::move(job)] {
    const uint64_t initial_bytes = store.get_transferred_bytes();
    const ArchiveJobResult result = run_job(job);
    transfer_bytes(job_id, store.get_transferred_bytes() - initial_bytes, [=, this] {
      Replica& replica = owner_.wake_replica();
      transferred_bytes_.erase(job_id);
      replica.handle_archive_result(job_id, result);
    });
  });
}

void ArchiveDriver::transfer_bytes(uint64_t job_id, uint64_t byte_count, const Action& finish) {
  const uint64_t step_bytes = std::min<uint64_t>(byte_count, 32);
  SimulatedObjectStore& store = owner_.world.object_store;
  Duration delay = store.reserve_link(step_bytes);
  if (const auto link = store.host_bandwidths.find(owner_.process.get_host_index());
      link != store.host_bandwidths.end())
    delay += Duration(transferred_bytes_.size() * step_bytes * std::nano::den / link->second);
  if (step_bytes == 0 || delay == Duration{}) return finish();
  post_event_after(delay, [=, this] {
    transferred_bytes_.at(job_id) += step_bytes;
    transfer_bytes(job_id, byte_count - step_bytes, finish);
  });
}

ArchiveJobResult ArchiveDriver::run_job(const ArchiveJob& job) {
  const ArchiveJobRunner runner{store_,
                                options_.log_id,
                                read_store_,
                                {.object_bytes = options_.archive_object_bytes, .max_object_count = 3},
                                /*check_workers=*/nullptr,
                                options_.shares_connections ? &verified_objects_ : nullptr};
  ArchiveJobResult result = runner.run_job(job, ignore_progress);
  if (const auto* put = std::get_if<Result<IndexJob>>(&result); put != nullptr && *put)
    owner_.world.count_event("archive.upload");
  if (auto* end = std::get_if<Result<PreparedObject>>(&result)) {
    if (*end) (*end)->core_wait_time = owner_.world.object_store.core_wait_time;
    if (!*end && end->error().code == ErrorCode::kTrimmed) owner_.world.count_event("archive.upload_trimmed");
  } else if (const auto* record = std::get_if<Result<ArchiveRecord>>(&result)) {
    if (is_damage(*record)) owner_.world.count_event("archive.upload_rejected");
  } else if (const auto* check = std::get_if<Result<StoreCheck>>(&result); check != nullptr && *check) {
    if ((*check)->missing_live_index) owner_.world.count_event("archive.live_batch_missing");
    if ((*check)->has_other_branch) owner_.world.count_event("archive.fork_reported");
  } else if (const auto* recycling = std::get_if<RecyclingCheckJob>(&job);
             recycling != nullptr && owner_.replica == kInitialReplicaId) {
    owner_.world.max_checked_index = std::max(owner_.world.max_checked_index, recycling->end.get_index());
  }
  return result;
}

void ArchiveDriver::read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) {
  post_call([this, read_id, request, view] {
    reader_.set_view(view);
    owner_.world.count_event("archive.read");
    owner_.wake_replica().handle_read_result(read_id, reader_.read_batches(request));
  });
}

void ArchiveDriver::post_call(Action call) {
  post_event_after(owner_.world.object_store.draw_latency(), std::move(call));
}

void ArchiveDriver::post_event_after(Duration delay, Action action) {
  owner_.process.post_event_after(delay, [lifetime = std::weak_ptr(lifetime_), action = std::move(action)] {
    if (!lifetime.expired()) action();
  });
}

}  // namespace rwal::simulation
