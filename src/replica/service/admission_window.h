#pragma once

#include <algorithm>

#include "base/types.h"

namespace rwal {

/// Bounds the sequenced, uncommitted bytes by their drain time. Commits beyond the window wait in the intake
/// queue, where they can still be refused and where writers are served fairly.
class AdmissionWindow {
 public:
  explicit AdmissionWindow(uint64_t log_budget)
      : max_bytes_(std::min(32 * kMiB, log_budget / 16)),
        min_bytes_(std::min(256 * kKiB, max_bytes_ / 4)),
        bytes_(std::min(2 * kMiB, max_bytes_ / 4)) {}

  /// Reports that `byte_count` uncommitted bytes took `drain_time` to be committed, by whole flushes.
  void record_drain(uint64_t byte_count, Duration drain_time) {
    // If even the smallest window drains too slowly, the cause is latency and not bandwidth.
    const bool is_slow =
        bytes_ == min_bytes_ && byte_count <= 4 * min_bytes_ && drain_time > get_target_time();
    slow_drain_count_ = is_slow ? slow_drain_count_ + 1 : 0;
    const bool is_latency_bound = slow_drain_count_ >= kMinSlowDrainCount;
    base_latency_ = std::min(drain_time, is_latency_bound ? max_base_latency_ : base_latency_);
    const double scale = to_seconds(get_target_time()) / to_seconds(std::max(drain_time, kMinLatency));
    const uint64_t target_bytes =
        std::clamp(static_cast<uint64_t>(static_cast<double>(byte_count) * scale), min_bytes_, max_bytes_);
    bytes_ = scale < 1 ? target_bytes : std::max(bytes_, target_bytes);
    const double rate =
        static_cast<double>(std::max(byte_count, min_bytes_)) / to_seconds(std::max(drain_time, kMinLatency));
    // One stall at most halves the estimate.
    if (scale < 1 || drain_rate_ > 0) drain_rate_ = std::max(rate, scale < 1 ? drain_rate_ / 2 : drain_rate_);
  }

  /// Reports the time for which uncommitted bytes waited until the commit position advanced.
  void record_progress(Duration wait_time) {
    usual_wait_time_ = std::max(wait_time, usual_wait_time_ * 7 / 8);
  }

  /// `latency` is what the members' flushes and their round trip take. The window may cover that much.
  void set_pair_latency(Duration latency) { max_base_latency_ = kMaxUnexplainedLatency + latency; }

  /// For a log on shared nodes. The window then covers that rate through a delay that other logs cause, such
  /// as by their epoch changes. A smaller one would not shorten that delay, and would add a backlog to it.
  void set_recent_rate(double bytes_per_second) {
    rate_bytes_ =
        std::min(static_cast<uint64_t>(bytes_per_second * to_seconds(kSharedQueueTime)), max_bytes_);
  }

  [[nodiscard]] uint64_t get_bytes() const { return std::max(bytes_, rate_bytes_); }
  /// Returns the window if the commit position has not advanced for `wait_time`. A member may have failed
  /// then, and the oldest commit would wait until the next standby has copied everything that was admitted.
  [[nodiscard]] uint64_t get_bytes_after_wait(Duration wait_time) const {
    const bool is_stalled = wait_time > kMinStallTime + 2 * usual_wait_time_;
    return is_stalled ? std::min(get_bytes(), kMaxStalledBytes) : get_bytes();
  }

  /// Returns zero until a queue has drained too slowly, because smaller ones do not show the bandwidth.
  [[nodiscard]] Duration estimate_drain_time(uint64_t byte_count) const {
    if (drain_rate_ == 0) return {};
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(byte_count) / drain_rate_));
  }

 private:
  static constexpr Duration kTargetQueueTime = std::chrono::milliseconds(20);
  static constexpr Duration kSharedQueueTime = std::chrono::milliseconds(60);
  static constexpr Duration kMinStallTime = std::chrono::milliseconds(5);
  /// About one flush of a standby.
  static constexpr uint64_t kMaxStalledBytes = kMiB;
  /// A longer drain of the smallest window shows a lack of bandwidth, unless the pair's latency explains it.
  static constexpr Duration kMaxUnexplainedLatency = std::chrono::milliseconds(100);
  static constexpr Duration kMinLatency = std::chrono::microseconds(1);
  /// After a stall, the first drains still have the bytes that a larger window admitted.
  static constexpr uint64_t kMinSlowDrainCount = 4;

  [[nodiscard]] Duration get_target_time() const { return kTargetQueueTime + 2 * base_latency_; }

  const uint64_t max_bytes_;
  const uint64_t min_bytes_;
  uint64_t bytes_;
  uint64_t rate_bytes_ = 0;
  Duration usual_wait_time_{};  ///< The decaying maximum of `record_progress`.
  /// The latency without queueing. A disk or network with a long latency needs a larger window.
  Duration base_latency_{};
  Duration max_base_latency_ = kMaxUnexplainedLatency;
  uint64_t slow_drain_count_ = 0;  ///< Consecutive ones at `min_bytes_`.
  double drain_rate_ = 0;          ///< Bytes per second.
};

}  // namespace rwal
