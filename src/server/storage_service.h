#pragma once

#include <deque>

#include "platform/worker_pool.h"
#include "replica/log/batch_cursor.h"
#include "server/flush_predictor.h"
#include "server/logger.h"
#include "server/metrics.h"
#include "server/node_driver.h"
#include "server/node_space.h"
#include "server/worker_thread.h"
#include "storage/log/log_store.h"

namespace rwal {

/// Runs a `LogStore` on separate threads for flushes, for reads, and for prewriting, scrubbing and repair.
/// A failed write or sync of the log ends the process.
class StorageService final : public DiskPort {
 public:
  StorageService(NodeDriver& driver, Logger& logger, NodeMetrics& metrics, NodeSpace& space)
      : driver_(driver), logger_(logger), metrics_(metrics), space_(space) {}

  /// Opens the store and replays it into the node. This and `start_node` precede all other calls.
  Result<void> recover_log(FileSystem& files, LogStoreOptions options);
  void start_node();
  /// Blocks. Thread-safe.
  Result<std::vector<Batch>> read_store(const ReadRequest& request);

  /// Only on the node's loop.
  [[nodiscard]] DueEvent predict_completion() const { return predictor_.predict_completion(); }

  void submit_command(StorageCommand command) override;
  void read_batches(uint64_t read_id, const ReadRequest& request) override;
  void repair_range(const DamagedRange& range, std::vector<Batch> batches) override;
  void prewrite_segment(uint64_t max_bytes) override { prepare_segment(max_bytes, /*may_allocate=*/false); }
  void allocate_segment(uint64_t max_bytes) override { prepare_segment(max_bytes, /*may_allocate=*/true); }
  void scrub_extent() override;

 private:
  void prepare_segment(uint64_t max_bytes, bool may_allocate);
  /// Returns the store's state within the node's budget. Thread-safe.
  [[nodiscard]] StorageState get_state() const;
  size_t execute_commands(std::span<StorageCommand> commands);
  [[nodiscard]] std::vector<Batch> list_queued_batches();
  /// Only on the node's loop.
  void record_flush(size_t command_count, TimePoint start_time, TimePoint end_time);
  void report_progress(uint64_t command_count);
  void report_maintenance_result(bool has_prewritten);

  NodeDriver& driver_;
  Logger& logger_;
  NodeMetrics& metrics_;
  NodeSpace& space_;
  uint64_t min_writable_bytes_ = 0;
  std::deque<TimePoint> submission_times_;  ///< One for each incomplete command. Only for the node's loop.
  std::unique_ptr<LogStore> store_;
  FlushPredictor predictor_;
  StorageState maintenance_state_;  ///< After the previous step. Only for `maintenance_thread_`.

  WorkerThread<StorageCommand> flush_thread_{
      "rwal-flush", std::bind_front(&StorageService::execute_commands, this), Urgency::kHighest};
  /// Enough that a read for which commits wait never waits for a thread.
  PrestartedWorkerPool read_threads_{"rwal-read", 2 * kMaxStartedReads};
  PrestartedWorkerPool maintenance_thread_{"rwal-maintain"};
};

}  // namespace rwal
