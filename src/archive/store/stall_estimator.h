#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <vector>

#include "base/types.h"

namespace rwal {

/// Derives the time without progress after which a request counts as stalled, from the longest such time of
/// each recent request that succeeded. Thread-safe.
class StallEstimator {
 public:
  /// Amazon's guideline for a small request. It applies until the first sample.
  static constexpr Duration kInitialThreshold = std::chrono::seconds(2);
  /// A shorter delay may be that of this machine's scheduler.
  static constexpr Duration kMinThreshold = std::chrono::milliseconds(10);

  void add_sample(Duration max_idle_time) {
    const std::scoped_lock lock(mutex_);
    if (samples_.size() == kMaxSampleCount) samples_.pop_front();
    samples_.push_back(max_idle_time);
  }

  /// Returns twice the 90th percentile.
  [[nodiscard]] Duration get_threshold() const {
    const std::scoped_lock lock(mutex_);
    if (samples_.empty()) return kInitialThreshold;
    std::vector<Duration> samples(samples_.begin(), samples_.end());
    const auto percentile = samples.begin() + std::ssize(samples) * 9 / 10;
    std::ranges::nth_element(samples, percentile);
    return std::max(2 * *percentile, kMinThreshold);
  }

 private:
  static constexpr size_t kMaxSampleCount = 64;

  mutable std::mutex mutex_;
  std::deque<Duration> samples_;
};

}  // namespace rwal
