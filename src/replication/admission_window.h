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

  /// Reports a committed batch. When it was formed, the window had `window_bytes`, and `uncommitted_bytes`
  /// were
  /// waiting, the batch included. These took `latency` to drain.
  void record_latency(uint64_t window_bytes, uint64_t uncommitted_bytes, Duration latency) {
    const bool was_queue_short = std::max(window_bytes, bytes_) <= 2 * min_bytes_;
    base_latency_ = std::min(latency, was_queue_short ? kMaxBaseLatency : base_latency_);
    const Duration target = kTargetQueueTime + 2 * base_latency_;
    const auto scale_bytes = [&](uint64_t byte_count) {
      const double scale = to_seconds(target) / to_seconds(std::max(latency, kMinLatency));
      return std::clamp(static_cast<uint64_t>(static_cast<double>(byte_count) * scale), min_bytes_,
                        max_bytes_);
    };
    // A late batch may have shared its flush with a whole window of later ones.
    bytes_ = latency > target ? std::min(bytes_, scale_bytes(window_bytes))
                              : std::max(bytes_, scale_bytes(uncommitted_bytes));
  }

  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }

 private:
  static constexpr Duration kTargetQueueTime = std::chrono::milliseconds(20);
  static constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(100);
  static constexpr Duration kMinLatency = std::chrono::microseconds(1);

  const uint64_t max_bytes_;
  const uint64_t min_bytes_;
  uint64_t bytes_;
  /// The latency without queueing. A disk or network with a long latency needs a larger window.
  Duration base_latency_{};
};

}  // namespace rwal
