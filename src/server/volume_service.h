#pragma once

#include <atomic>
#include <condition_variable>

#include "node/volume_port.h"
#include "platform/worker_pool.h"
#include "server/logger.h"
#include "server/metrics.h"
#include "server/node_driver.h"
#include "server/node_space.h"
#include "server/volume_events.h"
#include "server/volume_overlap_timer.h"
#include "storage/volume/volume.h"

namespace rwal {

/// Runs the node's `Volume` on one thread for flushes, one for growing and scrubbing, and a few for reads. It
/// starts them when it opens the volume. A failed write or sync ends the process.
class VolumeService final : public VolumePort {
 public:
  VolumeService(FileSystem& files, const VolumeOptions& options, NodeDriver& driver, Logger& logger,
                NodeMetrics& metrics, NodeSpace& space);
  ~VolumeService() override;

  /// Opens the volume if the directory has one. Precedes all other calls.
  Result<void> recover_volume();
  /// For a store that is or was open. Blocks. Thread-safe.
  Result<std::vector<Batch>> read_store(ReplicaId replica, const ReadRequest& request);

  DiskPort& add_store(ReplicaId replica) override;
  void open_store(ReplicaId replica, const CatalogLog& log, RecoveryHandler& handler) override;
  void update_store(ReplicaId replica, const CatalogLog& log) override;
  void close_store(ReplicaId replica) override;
  void delete_store(LogId log_id, NodeProperties properties, Completion handle_result) override;
  void save_properties(NodeProperties properties, Completion handle_result) override;
  [[nodiscard]] const VolumeContents& get_initial_contents() const override { return initial_contents_; }
  void dispatch_commands() override;

 private:
  class StorePort;
  /// Runs on the flush thread, between two flushes.
  using Task = std::function<void()>;

  struct Work {
    std::vector<StoreCommand> commands;
    std::vector<Task>
        tasks;  ///< They run after `commands`, which are never those of a store that they start.
    TimePoint dispatch_time;  ///< Of the first command.

    [[nodiscard]] bool empty() const { return commands.empty() && tasks.empty(); }
  };

  struct FlushTimes {
    Duration wait_duration{};  ///< Of the first command, until the preparation.
    Duration preparation_duration{};
    TimePoint start_time;
  };

  /// Thread-safe.
  void submit_task(Task task);
  void read_batches(ReplicaId replica, uint64_t read_id, ReadRequest request);
  void submit_change(std::function<void()> change, Completion handle_result);

  // On the flush thread.
  /// Creates the volume if necessary.
  Result<void> open_volume();
  void run_flushes();
  /// Runs flushes for as long as each is prepared during the previous sync.
  void flush_volume();
  /// Submits the commands of `taken_work_`.
  void submit_taken_commands();
  /// Returns nothing after an error that a later attempt may not have.
  std::optional<FlushTimes> prepare_flush();
  /// Waits for the sync, and returns its estimated end. Sets `next_times` if it prepares the next flush.
  TimePoint overlap_sync(const StartedFlush& flush, std::optional<FlushTimes>& next_times);
  /// Returns false if the next flush has no work, or must not overlap the current one.
  bool take_overlapping_work();
  void finish_flush(const FlushTimes& times);
  template <typename Value>
  Value require_success(Result<Value> result);

  void run_maintenance();
  void scrub_volume();
  /// Returns false if the file system is full.
  bool grow_volume();
  /// Thread-safe. Has the flush thread run if the volume has work for it.
  void check_pending_work();

  FileSystem& files_;
  const VolumeOptions options_;
  NodeDriver& driver_;
  Logger& logger_;
  NodeMetrics& metrics_;
  NodeSpace& space_;
  VolumeContents initial_contents_;
  std::unique_ptr<Volume> volume_;  ///< Set once, before any other thread uses it.

  // Only for the node's loop.
  std::map<ReplicaId, std::unique_ptr<StorePort>> ports_;
  Work round_work_;

  // Only for the flush thread.
  std::deque<Completion> completions_;  ///< One for each pending change of the volume.
  Duration small_flush_duration_{};     ///< Follows the shortest recent ones.
  TimePoint preparation_time_;
  TimePoint finish_time_;
  Work taken_work_;
  std::optional<TimePoint> dispatch_time_;  ///< Of the first command since the last preparation.
  VolumeOverlapTimer overlap_timer_;
  FlushDurationReporter duration_reporter_;

  std::atomic<uint64_t> recent_batch_bytes_ = 0;  ///< Since the last step of the scrub.
  std::atomic<uint64_t> mean_flush_bytes_ = 0;    ///< Of batches. The handler reads it.

  std::mutex mutex_;  ///< Guards the next four members.
  Work dispatched_work_;
  bool is_flush_due_ = false;
  bool is_growth_due_ = false;
  bool is_stopped_ = false;
  std::condition_variable flush_condition_;
  std::condition_variable maintenance_condition_;

  /// One reads while the other verifies.
  WorkerPool background_read_threads_{"rwal-vol-read", 2, Urgency::kBackground};
  /// For replays, and for the reads that commits wait for.
  WorkerPool urgent_read_threads_{"rwal-vol-fetch", 4};
  std::thread flush_thread_;
  std::thread maintenance_thread_;
};

}  // namespace rwal
