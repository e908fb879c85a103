#include "node/log_traffic.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace rwal {
namespace {

constexpr Duration kLatencyUnit = std::chrono::microseconds(16);

/// The exponent and the two bits after the leading one.
size_t get_bucket_index(Duration latency) {
  const auto units = static_cast<uint64_t>(std::max<int64_t>(latency / kLatencyUnit, 0));
  const size_t shift = std::bit_width(units | 4U) - 3;
  return 4 * shift + (units >> shift);
}

Duration get_bucket_end(size_t index) {
  const size_t shift = std::max<size_t>(index / 4, 1) - 1;
  return static_cast<int64_t>((index - 4 * shift + 1) << shift) * kLatencyUnit;
}

void add_totals(TrafficTotals& sum, const TrafficTotals& totals) {
  sum.byte_count += totals.byte_count;
  sum.batch_count += totals.batch_count;
  sum.latency_sum += totals.latency_sum;
}

}  // namespace

void LogTraffic::record_batch(TimePoint now, uint64_t byte_count, uint64_t commit_count, Duration latency) {
  const int64_t index = now.time_since_epoch() / kWindowLength;
  Window& window = windows_.at(index % 2);
  if (window.index != index) add_totals(earlier_totals_, std::exchange(window, {index}).totals);
  add_totals(window.totals, {byte_count, 1, latency});
  window.commit_counts.at(std::min(get_bucket_index(latency), kBucketCount - 1)) += commit_count;
}

TrafficTotals LogTraffic::get_totals() const {
  TrafficTotals totals = earlier_totals_;
  for (const Window& window : windows_) add_totals(totals, window.totals);
  return totals;
}

LogTraffic::Summary LogTraffic::summarize_traffic(TimePoint now) const {
  const int64_t first_index = now.time_since_epoch() / kWindowLength - 1;
  Window total;
  for (const Window& window : windows_) {
    if (window.index < first_index) continue;
    add_totals(total.totals, window.totals);
    std::ranges::transform(total.commit_counts, window.commit_counts, total.commit_counts.begin(),
                           std::plus());
  }
  const uint64_t commit_count =
      std::accumulate(total.commit_counts.begin(), total.commit_counts.end(), uint64_t{0});
  if (commit_count == 0) return {};
  size_t index = 0;
  for (uint64_t count = total.commit_counts[0]; 100 * count < 99 * commit_count;)
    count += total.commit_counts.at(++index);
  const double seconds = to_seconds(now.time_since_epoch() - first_index * kWindowLength);
  return {static_cast<double>(commit_count) / seconds, static_cast<double>(total.totals.byte_count) / seconds,
          get_bucket_end(index)};
}

}  // namespace rwal
