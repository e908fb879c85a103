#pragma once

#include <array>
#include <optional>
#include <utility>

#include "replica/failover/suspicion_timeout.h"
#include "replica/log/environment.h"

namespace rwal {

/// The stores of a node whose commands share flushes.
enum class FlushGroup : uint8_t { kInitialLog, kVolume };

/// Derives the health of a node's disk from the completion times of the commands of all its replicas.
class DiskMonitor {
 public:
  DiskMonitor(const ReplicaOptions& options, const TimePoint& now) : options_(options), now_(now) {}

  void record_submission(FlushGroup group, uint64_t byte_count, bool has_commits);
  /// `duration` is measured where the flush runs, so it excludes the time that the node's loop needed to
  /// receive the completion. Call it before `record_completions`.
  void record_flush_duration(FlushGroup group, Duration duration);
  void record_completions(FlushGroup group, uint64_t command_count, uint64_t byte_count);
  /// The commands of a destroyed replica, whose completion will not be reported.
  void discard_commands(FlushGroup group, uint64_t command_count, uint64_t byte_count);
  /// The node runs again by `deadline`, unless its process is paused.
  void restart_timer(TimePoint deadline);
  /// The process has just been paused for `duration`, which does not count as time of the pending flushes.
  void record_pause(Duration duration);
  /// See `TimeoutExtension`.
  void set_extended_timeout(Duration timeout) {
    max_flush_time_ = std::max(options_.failure_timeout, timeout);
  }
  /// See `NodeHealth::common_delay`.
  void set_common_delay(Duration delay) { common_delay_ = delay; }
  /// The oldest pending flush counts as stalled from now until it completes.
  void declare_stall();

  [[nodiscard]] DiskHealth get_health() const;
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool is_responsive() const;
  /// Returns true if nothing is pending, and no flush has completed for `interval`.
  [[nodiscard]] bool is_idle_for(Duration interval) const;
  /// `failure_timeout / 4`, at most 1 s.
  [[nodiscard]] Duration get_probe_interval() const;
  /// Returns when the oldest pending flush could have ended for its size, or nothing if none is pending.
  [[nodiscard]] std::optional<TimePoint> find_flush_due_time() const;
  /// Returns the future time at which a pending flush counts as stalled, or `TimePoint::max()`.
  [[nodiscard]] TimePoint get_stall_deadline() const;
  [[nodiscard]] TimePoint get_completion_time() const { return completion_time_; }
  /// Returns true if a replica of `group` has submitted a batch with commits in the last second.
  [[nodiscard]] bool has_traffic(FlushGroup group) const {
    return now_ < get_flush(group).commit_time + std::chrono::seconds(1);
  }
  /// Returns the number of such batches since the last call.
  uint64_t take_batch_count() { return std::exchange(batch_count_, 0); }
  /// Applies after `find_flush_due_time`.
  [[nodiscard]] SuspicionTimeout& get_stall_timeout() { return stall_timeout_; }

 private:
  struct Flush {
    uint64_t pending_count = 0;
    uint64_t pending_bytes = 0;
    TimePoint start_time;
    TimePoint completion_time;  ///< Of the previous flush.
    uint64_t start_bytes = 0;   ///< `pending_bytes` at `start_time`. Later commands wait for the next flush.
    bool is_stall_declared = false;
    TimePoint commit_time = TimePoint::min();

    [[nodiscard]] Duration get_transfer_time() const;
  };
  struct Stall {
    TimePoint end_time;
    Duration duration{};
  };

  [[nodiscard]] Flush& get_flush(FlushGroup group) { return flushes_.at(static_cast<size_t>(group)); }
  [[nodiscard]] const Flush& get_flush(FlushGroup group) const {
    return flushes_.at(static_cast<size_t>(group));
  }
  void record_stall(Duration duration);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  std::array<Flush, 2> flushes_;
  TimePoint completion_time_;
  Duration common_delay_{};
  Duration max_flush_time_ = options_.failure_timeout;
  uint64_t batch_count_ = 0;
  /// An average weighted by time, so that a single stall is forgotten within a second.
  Duration flush_latency_{};
  /// The minimum is about the duration of an epoch change, which a shorter wait could not save.
  SuspicionTimeout stall_timeout_{now_, options_.failure_timeout / 12, options_.failure_timeout};
  std::vector<Stall> recent_stalls_;  ///< The oldest first.
  Stall recurring_stall_;
  TimePoint timer_deadline_ = TimePoint::max();
  Stall last_pause_;  ///< Of the process.
};

}  // namespace rwal
