#pragma once

#include "base/types.h"

namespace rwal {

/// Bounds the unanswered commits of a connection during and after a long stall. The whole backlog would
/// overflow the primary's intake, and each refusal would make a writer send its part again. See
/// journal/failover-phases.md.
class BacklogLimit {
 public:
  /// One writer's unanswered commits have changed from `old_bytes` to `new_bytes`.
  void update_bytes(TimePoint now, uint64_t old_bytes, uint64_t new_bytes) {
    detect_stall(now);
    if (unanswered_bytes_ == 0) progress_time_ = now;
    unanswered_bytes_ = unanswered_bytes_ + new_bytes - old_bytes;
  }

  /// `latency` is the time since the confirmed commits were sent.
  void record_confirmation(TimePoint now, Duration latency) {
    detect_stall(now);
    progress_time_ = now;
    latency_ = latency;
  }

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  [[nodiscard]] bool is_reached(TimePoint now) const {
    return is_active(now) && unanswered_bytes_ >= kMaxBytes;
  }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

 private:
  /// Ten such connections fit into the intake, and each drains 300 MB/s at a latency of 20 ms.
  static constexpr uint64_t kMaxBytes = 6 * kMiB;
  static constexpr Duration kMinStallTime = std::chrono::milliseconds(100);
  static constexpr Duration kLimitDuration = std::chrono::seconds(2);

  void detect_stall(TimePoint now) {
    if (unanswered_bytes_ > 0 && now - progress_time_ > kMinStallTime + 4 * latency_)
      end_time_ = now + kLimitDuration;
  }

  uint64_t unanswered_bytes_ = 0;
  TimePoint progress_time_;
  Duration latency_{};
  TimePoint end_time_;
};

}  // namespace rwal
