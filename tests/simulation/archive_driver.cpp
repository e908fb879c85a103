#include "simulation/archive_driver.h"

#include "archive/upload/job_runner.h"

namespace rwal::simulation {

ArchiveDriver::ArchiveDriver(const PortOwner& owner, StorageDriver& storage)
    : owner_(owner),
      storage_(storage),
      store_(owner.world.object_store),
      options_(owner.world.scenario.node_options),
      reader_(store_, options_.log_id, options_.max_cache_bytes) {}

void ArchiveDriver::submit_job(ArchiveJob job) {
  post_call([this, job = std::move(job)] {
    const ArchiveJobRunner runner{
        store_,
        options_.log_id,
        [this](const ReadRequest& request) { return storage_.read_store(request); },
        {.object_bytes = options_.archive_object_bytes, .max_objects_in_flight = 1, .max_object_count = 3}};
    const ArchiveJobResult result = runner.run_job(job);
    if (const auto* end = std::get_if<Result<ChainPoint>>(&result)) {
      if (*end) owner_.world.count_event("archive.upload");
      if (!*end && end->error().code == ErrorCode::kTrimmed)
        owner_.world.count_event("archive.upload_trimmed");
    } else if (const auto* record = std::get_if<Result<ArchiveRecord>>(&result)) {
      if (is_damage(*record)) owner_.world.count_event("archive.upload_rejected");
    } else if (const auto* check = std::get_if<Result<StoreCheck>>(&result); check != nullptr && *check) {
      if ((*check)->missing_live_index) owner_.world.count_event("archive.live_batch_missing");
      if ((*check)->has_other_branch) owner_.world.count_event("archive.fork_reported");
    }
    owner_.node.handle_archive_result(result);
  });
}

void ArchiveDriver::read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) {
  post_call([this, read_id, request, view] {
    reader_.set_view(view);
    owner_.world.count_event("archive.read");
    owner_.node.handle_read_result(read_id, reader_.read_batches(request));
  });
}

void ArchiveDriver::post_call(Action call) {
  owner_.process.post_event_after(owner_.world.object_store.draw_latency(), std::move(call));
}

}  // namespace rwal::simulation
