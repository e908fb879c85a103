#include "node/timeout_extension.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rwal {
namespace {

constexpr int kSilenceMultiple = 3;
/// Of `failure_timeout`. A failover is the right response to a longer silence.
constexpr int kMaxExtensionFactor = 4;
constexpr Duration kSilenceHalfLife = std::chrono::seconds(8);

}  // namespace

void TimeoutExtension::record_silence(const std::string& node, Duration duration) {
  if (kSilenceMultiple * duration <= failure_timeout_ || duration > kMaxExtensionFactor * failure_timeout_)
    return;
  update_timeout();
  peak_silences_[node] = std::max(peak_silences_[node], duration);
  update_timeout();
}

void TimeoutExtension::update_timeout() {
  const double factor =
      std::exp2(-to_seconds(now_ - std::exchange(update_time_, now_)) / to_seconds(kSilenceHalfLife));
  Duration longest{};
  Duration second_longest{};
  for (auto& [node, silence] : peak_silences_) {
    silence = std::chrono::duration_cast<Duration>(silence * factor);
    second_longest = std::max(second_longest, std::min(longest, silence));
    longest = std::max(longest, silence);
  }
  const Duration timeout =
      std::min(kSilenceMultiple * second_longest, kMaxExtensionFactor * failure_timeout_);
  timeout_ = timeout > failure_timeout_ ? timeout : Duration{};
}

}  // namespace rwal
