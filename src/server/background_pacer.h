#pragma once

#include <atomic>

#include "base/types.h"

namespace rwal {

/// Limits the rate of background disk I/O while commits wait for the same disk.
class BackgroundPacer {
 public:
  /// Thread-safe.
  void record_append(uint64_t byte_count) { appended_bytes_ += byte_count; }

  /// Measures the append rate since the previous call. `is_member` is true on the primary and the standby.
  void update_load(TimePoint now, bool is_member) {
    const double append_rate =
        static_cast<double>(appended_bytes_.exchange(0)) / to_seconds(now - update_time_);
    update_time_ = now;
    commit_load_ = is_member && append_rate >= kMinLoad ? append_rate : 0;
    idle_update_count_ = append_rate > 0 ? 0 : idle_update_count_ + 1;
  }

  /// Returns true if a maintenance step should follow `update_load`. A node without appends skips most steps,
  /// which would be a third of its CPU time.
  [[nodiscard]] bool is_step_due() const { return idle_update_count_ % kUpdatesPerIdleStep == 0; }

  /// Returns the append rate of a member under load, otherwise 0. Thread-safe.
  [[nodiscard]] double get_commit_load() const { return commit_load_; }

  /// Returns the shortest time that a transfer of `byte_count` may take. The resulting rate exceeds the
  /// append rate, so catch-up and archiving finish at any load. Thread-safe.
  [[nodiscard]] Duration get_transfer_time(uint64_t byte_count) const {
    const double load = commit_load_;
    if (load == 0) return {};
    const std::chrono::duration<double> seconds(static_cast<double>(byte_count) /
                                                (kLoadFactor * load + kBaseRate));
    return std::chrono::round<Duration>(seconds);
  }

  /// Returns the shortest time between the starts of two scrub steps. Under heavy load each step delays some
  /// commits, and on a saturated disk, where `step_time` is long, it takes their bandwidth. Thread-safe.
  [[nodiscard]] Duration get_scrub_interval(Duration step_time) const {
    return commit_load_ >= kHeavyLoad ? kMaxScrubInterval
                                      : std::min(kScrubIntervalFactor * step_time, kMaxScrubInterval);
  }

 private:
  static constexpr int kScrubIntervalFactor = 50;
  static constexpr Duration kMaxScrubInterval = std::chrono::seconds(1);
  static constexpr uint64_t kUpdatesPerIdleStep = 4;
  // Rates are in bytes per second.
  static constexpr double kMinLoad = 1e6;
  static constexpr double kHeavyLoad = 100e6;
  static constexpr double kBaseRate = 60e6;
  static constexpr double kLoadFactor = 1.5;

  std::atomic<uint64_t> appended_bytes_ = 0;
  std::atomic<double> commit_load_ = 0;
  TimePoint update_time_;
  uint64_t idle_update_count_ = 0;
};

}  // namespace rwal
