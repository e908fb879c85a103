#pragma once

#include "archive/archive_reader.h"
#include "archive/archive_upload.h"
#include "server/node_driver.h"
#include "server/worker_thread.h"

namespace rwal {

/// Runs uploads, verifications and archive reads, each on its own thread.
class ArchiveService final : public ArchivePort {
 public:
  ArchiveService(std::unique_ptr<ObjectStore> store, const NodeOptions& options,
                 BatchSource read_local_batches, NodeDriver& driver);

  /// Reports a missing marker to `observer` without waiting for the first upload, which also checks it.
  void start_marker_check(NodeObserver& observer);

  void upload_range(const LogPosition& start, const LogPosition& end) override;
  void verify_range(const LogPosition& start, const LogPosition& end) override;
  void read_batches(uint64_t read_id, const ReadRequest& request) override;

 private:
  const std::unique_ptr<ObjectStore> store_;
  const LogId log_id_;
  const UploadOptions upload_options_;
  const BatchSource read_local_batches_;
  NodeDriver& driver_;
  ArchiveReader reader_;
  TaskThread upload_thread_{"rwal-upload"};
  TaskThread verification_thread_{"rwal-verify"};
  TaskThread download_thread_{"rwal-download"};
};

}  // namespace rwal
