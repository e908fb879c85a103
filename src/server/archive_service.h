#pragma once

#include "archive/read/archive_reader.h"
#include "archive/upload/job_runner.h"
#include "archive/upload/read_ahead.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs each archive job and each archive read on its own thread.
class ArchiveService final : public ArchivePort {
 public:
  ArchiveService(std::unique_ptr<ObjectStore> store, const ReplicaOptions& options,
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
  /// Only the node's loop uses them. Each read borrows one, or a new copy of `reader_`.
  std::vector<std::shared_ptr<ArchiveReader>> idle_readers_;
  const ArchiveReader reader_;
  std::shared_ptr<const std::vector<EpochHistoryEntry>> epochs_;
  /// By job id. Only the node's loop changes the map, and each job's thread updates its value.
  std::map<uint64_t, std::atomic<uint64_t>> transferred_bytes_;
  /// The node bounds the number of jobs and reads.
  PrestartedWorkerPool job_threads_{"rwal-archive", SIZE_MAX, Urgency::kBackground};
  PrestartedWorkerPool download_threads_{"rwal-download", SIZE_MAX, Urgency::kBackground};
};

}  // namespace rwal
