#pragma once

#include "replica/log/command_queue.h"
#include "replica/log/environment.h"

namespace rwal {

/// Submits storage commands and derives the disk's health from their completion times.
class DiskMonitor final : public CommandQueue {
 public:
  DiskMonitor(const ReplicaOptions& options, const TimePoint& now, StoragePort& storage)
      : options_(options), now_(now), storage_(storage) {}

  void submit_command(StorageCommand command) override;
  void record_completions(uint64_t command_count) override;
  /// `duration` is measured where the flush runs, so it excludes the time that the node's loop needed to
  /// receive the completion. Call it before `record_completions`.
  void record_flush_duration(Duration duration);
  /// Submits `ProbeDisk` after `failure_timeout / 4`, at most 1 s, without a completed flush.
  void probe_if_idle();

  [[nodiscard]] uint64_t get_pending_count() const override { return pending_count_; }
  /// Requires a pending command.
  [[nodiscard]] TimePoint get_flush_start_time() const { return flush_start_time_; }
  [[nodiscard]] DiskHealth get_health() const;
  /// Returns the future time at which the pending flush counts as stalled, or `TimePoint::max()`.
  [[nodiscard]] TimePoint get_stall_deadline() const;

 private:
  const ReplicaOptions& options_;
  const TimePoint& now_;
  StoragePort& storage_;
  uint64_t pending_count_ = 0;
  TimePoint flush_start_time_;
  TimePoint completion_time_;
  /// An average weighted by time, so that a single stall is forgotten within a second.
  Duration flush_latency_{};
};

}  // namespace rwal
