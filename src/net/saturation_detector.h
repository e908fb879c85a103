#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace rwal {

/// How much input a round of an event loop has left unread.
enum class InputBacklog : uint8_t { kNone, kRecent, kPersistent };

/// Decides whether the input exceeds what the handler's loop can read beside its other work. That capacity is
/// measured during each backlog.
class SaturationDetector {
 public:
  /// `input_bytes` is the total so far of the handler's loop and of the loops that relieve it.
  /// Returns true while the handler is saturated.
  bool record_round(TimePoint now, InputBacklog backlog, uint64_t input_bytes) {
    if (now - start_time_ <= (is_saturated_ ? kRateInterval : Duration{})) return is_saturated_;
    if (!is_saturated_ && backlog != InputBacklog::kNone && input_bytes - start_bytes_ < kMinSampleBytes)
      return is_saturated_;
    const double rate = static_cast<double>(input_bytes - std::exchange(start_bytes_, input_bytes)) /
                        to_seconds(now - std::exchange(start_time_, now));
    if (is_saturated_) {
      is_saturated_ = rate >= kMaxUtilization * capacity_;
    } else {
      capacity_ = backlog == InputBacklog::kNone ? 0 : std::max(capacity_, rate);
      is_saturated_ = backlog == InputBacklog::kPersistent;
    }
    return is_saturated_;
  }

 private:
  static constexpr Duration kRateInterval = std::chrono::milliseconds(100);
  static constexpr uint64_t kMinSampleBytes = 256 * kKiB;
  /// Above this, the wait for the handler exceeds the wait for another thread.
  static constexpr double kMaxUtilization = 2.0 / 3;

  TimePoint start_time_;
  uint64_t start_bytes_ = 0;
  double capacity_ = 0;  ///< In bytes per second. The maximum of the samples ignores a preemption.
  bool is_saturated_ = false;
};

}  // namespace rwal
