#include "simulation/archive_driver.h"

#include "archive/archive_upload.h"

namespace rwal::simulation {

ArchiveDriver::ArchiveDriver(const PortOwner& owner, StorageDriver& storage)
    : owner_(owner),
      storage_(storage),
      store_(owner.world.object_store),
      options_(owner.world.scenario.node_options),
      reader_(store_, options_.log_id, options_.max_cache_bytes) {}

void ArchiveDriver::upload_range(const LogPosition& start, const LogPosition& end) {
  post_call([this, start, end] {
    const UploadOptions upload_options{
        .object_bytes = options_.archive_object_bytes, .max_objects_in_flight = 1, .max_object_count = 3};
    const Result<LogPosition> uploaded_end = upload_archive_range(
        store_, options_.log_id, start, end,
        [this](const ReadRequest& request) { return storage_.read_store(request); }, upload_options);
    if (uploaded_end) owner_.world.count_event("archive.upload");
    if (!uploaded_end && uploaded_end.error().code == ErrorCode::kTrimmed)
      owner_.world.count_event("archive.upload_trimmed");
    owner_.node.handle_upload_result(uploaded_end);
  });
}

void ArchiveDriver::verify_range(const LogPosition& start, const LogPosition& end) {
  post_call([this, start, end] {
    owner_.node.handle_verification_result(verify_archive_range(store_, options_.log_id, start, end));
  });
}

void ArchiveDriver::read_batches(uint64_t read_id, const ReadRequest& request) {
  post_call([this, read_id, request] {
    owner_.world.count_event("archive.read");
    owner_.node.handle_read_result(read_id, reader_.read_batches(request));
  });
}

void ArchiveDriver::post_call(Action call) {
  owner_.process.post_event_after(owner_.world.object_store.draw_latency(), std::move(call));
}

}  // namespace rwal::simulation
