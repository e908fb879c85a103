#pragma once

#include "archive/read/archive_reader.h"
#include "archive/upload/job_runner.h"
#include "archive/upload/read_ahead.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs each archive job on its own thread, and all archive reads on another.
class ArchiveService final : public ArchivePort {
 public:
  ArchiveService(std::unique_ptr<ObjectStore> store, const NodeOptions& options,
                 BatchSource read_local_batches, NodeDriver& driver);

  void submit_job(uint64_t job_id, ArchiveJob job) override;
  [[nodiscard]] uint64_t get_transferred_bytes(uint64_t job_id) const override {
    return transferred_bytes_.at(job_id);
  }
  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) override;
  void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) override;

 private:
  const std::unique_ptr<ObjectStore> store_;
  ReadAhead read_ahead_;  ///< The node runs one `UploadJob` at a time.
  const ArchiveJobRunner runner_;
  NodeDriver& driver_;
  ArchiveReader reader_;
  /// By job id. Only the node's loop changes the map, and each job's thread updates its value.
  std::map<uint64_t, std::atomic<uint64_t>> transferred_bytes_;
  /// The node bounds the number of jobs.
  WorkerPool job_threads_{"rwal-archive", SIZE_MAX, Urgency::kBackground};
  WorkerPool download_thread_{"rwal-download", 1, Urgency::kBackground};
};

}  // namespace rwal
