#pragma once

#include <algorithm>
#include <optional>

#include "protocol/peer_messages.h"

namespace rwal {

/// Decides whether this process pauses repeatedly, as under a CPU quota, while those of most nodes do not.
class PauseDetector {
 public:
  /// Returns `NetworkHealth::recurring_pause`. `common_delay` is that of `NodeHealth`.
  Duration record_delay(TimePoint now, const NetworkHealth& network, Duration common_delay) {
    if (network.is_overloaded || network.scheduling_delay <= std::max(kMinPause, kMinRatio * common_delay)) {
      onset_time_.reset();
      return {};
    }
    onset_time_ = onset_time_.value_or(now);
    return now - *onset_time_ >= kMinDuration ? network.scheduling_delay : Duration{};
  }

 private:
  static constexpr Duration kMinPause = std::chrono::milliseconds(50);
  static constexpr int kMinRatio = 4;
  static constexpr Duration kMinDuration = std::chrono::seconds(5);

  std::optional<TimePoint> onset_time_;
};

}  // namespace rwal
