#include "replica/failover/latency_window.h"

#include <algorithm>
#include <span>

namespace rwal {
namespace {

size_t count_intervals(Duration duration) {
  return std::clamp<int64_t>(duration / LatencyWindow::kInterval, 1, LatencyWindow::kIntervalCount);
}

}  // namespace

void LatencyWindow::advance(size_t interval_count) {
  const auto count = static_cast<ptrdiff_t>(std::min(interval_count, kIntervalCount));
  std::shift_right(maxima_.begin(), maxima_.end(), count);
  std::fill_n(maxima_.begin(), count, Duration{});
}

void LatencyWindow::record_sample(Duration latency, Duration duration) {
  for (Duration& maximum : std::span(maxima_).first(count_intervals(std::min(duration, kLength) + kInterval)))
    maximum = std::max(maximum, latency);
}

Duration LatencyWindow::get_sustained(Duration duration) const {
  std::array sorted = maxima_;
  std::sort(sorted.begin(), sorted.end(), std::greater());
  return sorted.at(count_intervals(duration) - 1);
}

Duration LatencyWindow::get_minimum(Duration duration) const {
  Duration minimum{};
  for (const Duration latency : std::span(maxima_).first(count_intervals(duration))) {
    if (latency != Duration{} && (minimum == Duration{} || latency < minimum)) minimum = latency;
  }
  return minimum;
}

}  // namespace rwal
