#pragma once

#include "base/compact_queue.h"
#include "replica/failover/disk_monitor.h"
#include "replica/log/command_queue.h"

namespace rwal {

/// Submits the storage commands of one replica, and reports their progress to the node's `DiskMonitor`.
class DiskQueue final : public CommandQueue {
 public:
  DiskQueue(const TimePoint& now, DiskMonitor& monitor, FlushGroup group, StoragePort& storage)
      : now_(now), monitor_(monitor), group_(group), storage_(storage) {}
  DiskQueue(const DiskQueue&) = delete;
  DiskQueue& operator=(const DiskQueue&) = delete;
  ~DiskQueue() override;

  void submit_command(StorageCommand command) override;
  void record_completions(uint64_t command_count) override;
  /// See `DiskMonitor::record_flush_duration`.
  void record_flush_duration(Duration duration) { monitor_.record_flush_duration(group_, duration); }

  void preload_state(Preloader& preloader) const {
    Preloader::load_objects(*this);
    preloader.defer_step([this](Preloader& /*next*/) { pending_sizes_.preload_ends(); });
  }

  [[nodiscard]] uint64_t get_pending_count() const override { return pending_sizes_.size(); }
  /// Requires a pending command.
  [[nodiscard]] TimePoint get_flush_start_time() const { return flush_start_time_; }
  /// Returns true if nothing is pending, and no command of this replica has completed for `interval`.
  [[nodiscard]] bool is_idle_for(Duration interval) const {
    return pending_sizes_.empty() && now_ - flush_start_time_ >= interval;
  }

 private:
  /// Returns their size.
  uint64_t remove_commands(uint64_t command_count);

  const TimePoint& now_;
  DiskMonitor& monitor_;
  const FlushGroup group_;
  StoragePort& storage_;
  CompactQueue<uint64_t> pending_sizes_;
  TimePoint flush_start_time_;  ///< Or the time of the last completion, if nothing is pending.
};

}  // namespace rwal
