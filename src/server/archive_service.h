#pragma once

#include <deque>

#include "archive/upload/archive_upload.h"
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

  /// Also for the initial log.
  std::unique_ptr<ArchivePort> open_port(ReplicaId replica, const ReplicaOptions& options) override;

 private:
  class LogArchive;
  struct LogReaders;

  struct Workers {
    explicit Workers(size_t max_thread_count)
        : jobs("rwal-archive", max_thread_count, Urgency::kBackground),
          downloads("rwal-download", max_thread_count, Urgency::kBackground) {}

    PrestartedWorkerPool jobs;
    PrestartedWorkerPool downloads;
  };

  /// Most jobs wait for the store. 250 active logs start about 150 each second.
  static constexpr size_t kMaxSharedThreadCount = 32;

  /// Keeps the cached chunks of `readers`, in place of those of the log that was read least recently.
  void retain_readers(const std::shared_ptr<LogReaders>& readers);

  const std::unique_ptr<ObjectStore> store_;
  const StoreReader read_store_;
  NodeDriver& driver_;
  std::deque<std::shared_ptr<LogReaders>> recent_readers_;  ///< Only for the node's loop.
  /// Each job and each read has its own thread. The replica bounds their number.
  Workers initial_workers_{SIZE_MAX};
  std::optional<Workers> shared_workers_;  ///< For all catalog logs.
};

}  // namespace rwal
