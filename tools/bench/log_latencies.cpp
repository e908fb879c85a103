#include "bench/log_latencies.h"

namespace rwal {

WorstLog find_worst_log(std::span<const Histogram> latencies) {
  WorstLog worst;
  const auto record_pool = [&](const Histogram& histogram, size_t log_index, size_t log_count) {
    const std::optional<Duration> p99 = histogram.get_percentiles().p99;
    if (histogram.get_count() == 0) return;
    if (worst.log_count == 0 || p99.value_or(kInfiniteLatency) > worst.p99.value_or(kInfiniteLatency))
      worst = {log_index, log_count, p99};
  };
  uint64_t unpooled_count = 0;
  for (const Histogram& histogram : latencies) {
    if (histogram.get_count() < kMinPoolCommitCount) unpooled_count += histogram.get_count();
  }
  Histogram pool;
  WorstLog members;
  for (size_t index = 0; index < latencies.size(); ++index) {
    if (latencies[index].get_count() >= kMinPoolCommitCount) {
      record_pool(latencies[index], index, 1);
      continue;
    }
    if (members.log_count++ == 0) members.log_index = index;
    pool.merge_histogram(latencies[index]);
    unpooled_count -= latencies[index].get_count();
    if (pool.get_count() < kMinPoolCommitCount || unpooled_count < kMinPoolCommitCount) continue;
    record_pool(pool, members.log_index, members.log_count);
    pool = {};
    members = {};
  }
  record_pool(pool, members.log_index, members.log_count);
  return worst;
}

}  // namespace rwal
