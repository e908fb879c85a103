#pragma once

#include <deque>

#include "archive/upload/archive_upload.h"
#include "archive/upload/upload_budget.h"
#include "archive/upload/verified_objects.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs the archive jobs and the archive reads of all logs of a node.
class ArchiveService final : public ArchiveProvider {
 public:
  /// Blocks. Thread-safe.
  using StoreReader = std::function<Result<std::vector<Batch>>(ReplicaId, const ReadRequest&)>;

  ArchiveService(std::unique_ptr<ObjectStore> store, StoreReader read_store, NodeDriver& driver)
      : store_(std::move(store)), read_store_(std::move(read_store)), driver_(driver) {}
  ~ArchiveService() override { upload_budget_->cancel_requests(); }

  /// Also for the initial log.
  std::unique_ptr<ArchivePort> open_port(ReplicaId replica, const ReplicaOptions& options) override;

 private:
  class LogArchive;
  struct LogReaders;

  struct Workers {
    explicit Workers(size_t max_thread_count)
        : checks("rwal-archive", max_thread_count, Urgency::kBackground),
          jobs("rwal-archive", max_thread_count, Urgency::kBackground),
          downloads("rwal-download", max_thread_count, Urgency::kBackground) {}

    WorkerPool checks;  ///< Outlives the jobs, which wait for it.
    PrestartedWorkerPool jobs;
    PrestartedWorkerPool downloads;
  };

  /// Most jobs wait for the store. 250 active logs start about 150 each second.
  static constexpr size_t kMaxSharedThreadCount = 32;

  /// A hot log needs 12 objects of 16 MiB in flight to a slow store.
  static constexpr uint64_t kMaxSharedUploadBytes = 256 * kMiB;

  /// Keeps the cached chunks of `readers`, in place of those of the log that was read least recently.
  void retain_readers(const std::shared_ptr<LogReaders>& readers);

  const std::unique_ptr<ObjectStore> store_;
  const StoreReader read_store_;
  NodeDriver& driver_;
  std::deque<std::shared_ptr<LogReaders>> recent_readers_;  ///< Only for the node's loop.
  VerifiedObjects verified_objects_;                        ///< Of the catalog logs.
  const std::shared_ptr<UploadBudget> upload_budget_ = std::make_shared<UploadBudget>(kMaxSharedUploadBytes);
  /// Each job and each read has its own thread. The replica bounds their number.
  Workers initial_workers_{SIZE_MAX};
  std::optional<Workers> shared_workers_;  ///< For all catalog logs.
};

}  // namespace rwal
