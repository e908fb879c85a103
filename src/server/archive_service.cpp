#include "server/archive_service.h"

#include "archive/archive_marker.h"

namespace rwal {

ArchiveService::ArchiveService(std::unique_ptr<ObjectStore> store, const NodeOptions& options,
                               BatchSource read_local_batches, NodeDriver& driver)
    : store_(std::move(store)),
      log_id_(options.log_id),
      upload_options_{.object_bytes = options.archive_object_bytes},
      read_local_batches_(std::move(read_local_batches)),
      driver_(driver),
      reader_(*store_, log_id_) {}

void ArchiveService::start_marker_check(NodeObserver& observer) {
  download_thread_.submit_item([this, &observer] {
    if (const auto marker = read_archive_marker(*store_, log_id_); !marker) {
      observer.log_event(Severity::kError, "cannot use the archive: " + marker.error().message);
    }
  });
}

void ArchiveService::upload_range(const LogPosition& start, const LogPosition& end) {
  upload_thread_.submit_item([=, this] {
    const auto result =
        upload_archive_range(*store_, log_id_, start, end, read_local_batches_, upload_options_);
    driver_.deliver_events([&](Node& node) { node.handle_upload_result(result); });
  });
}

void ArchiveService::verify_range(const LogPosition& start, const LogPosition& end) {
  verification_thread_.submit_item([=, this] {
    const auto result = verify_archive_range(*store_, log_id_, start, end);
    driver_.deliver_events([&](Node& node) { node.handle_verification_result(result); });
  });
}

void ArchiveService::read_batches(uint64_t read_id, const ReadRequest& request) {
  download_thread_.submit_item([=, this] {
    auto batches = reader_.read_batches(request);
    driver_.deliver_events([&](Node& node) { node.handle_read_result(read_id, std::move(batches)); });
  });
}

}  // namespace rwal
