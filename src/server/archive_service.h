#pragma once

#include "archive/read/archive_reader.h"
#include "archive/upload/job_runner.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs each type of archive job, and archive reads, on its own thread.
class ArchiveService final : public ArchivePort {
 public:
  ArchiveService(std::unique_ptr<ObjectStore> store, const NodeOptions& options,
                 BatchSource read_local_batches, NodeDriver& driver);

  void submit_job(ArchiveJob job) override;
  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) override;
  void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) override;

 private:
  const std::unique_ptr<ObjectStore> store_;
  const ArchiveJobRunner runner_;
  NodeDriver& driver_;
  ArchiveReader reader_;
  std::array<WorkerPool, std::variant_size_v<ArchiveJob>> job_threads_{
      WorkerPool("rwal-upload"), WorkerPool("rwal-verify"), WorkerPool("rwal-check"),
      WorkerPool("rwal-digest"), WorkerPool("rwal-copy")};
  WorkerPool download_thread_{"rwal-download"};
};

}  // namespace rwal
