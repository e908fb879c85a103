#pragma once

#include <utility>

#include "base/types.h"

namespace rwal {

/// Measures bytes per second over consecutive intervals.
class RateMeter {
 public:
  void record_bytes(size_t byte_count, TimePoint now) {
    byte_count_ += byte_count;
    if (now - start_time_ < kInterval) return;
    rate_ = static_cast<double>(std::exchange(byte_count_, 0)) /
            to_seconds(now - std::exchange(start_time_, now));
  }

  /// Returns the rate of the last complete interval.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(20);

  TimePoint start_time_;
  size_t byte_count_ = 0;
  double rate_ = 0;
};

}  // namespace rwal
