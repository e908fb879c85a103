#include "bench/histogram.h"

#include <algorithm>
#include <bit>

namespace rwal {
namespace {

constexpr uint64_t kBucketsPerOctave = 128;

uint64_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::bit_width(value / (2 * kBucketsPerOctave));
  return shift * kBucketsPerOctave + (value >> shift);
}

uint64_t get_bucket_maximum(uint64_t index) {
  const uint64_t shift = subtract_saturating(index / kBucketsPerOctave, 1);
  return ((index - shift * kBucketsPerOctave + 1) << shift) - 1;
}

}  // namespace

std::string format_latency(std::optional<Duration> latency) {
  return latency ? fmt::format("{:.2f} ms", to_seconds(*latency) * 1000) : "-";
}

void Histogram::record_latency(Duration latency) {
  ++total_count_;
  if (latency == kInfiniteLatency) return;
  const uint64_t index = get_bucket_index(std::max(latency, Duration{}).count());
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  max_finite_latency_ = std::max(max_finite_latency_, latency);
}

void Histogram::merge_histogram(const Histogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  std::ranges::transform(other.bucket_counts_, bucket_counts_, bucket_counts_.begin(), std::plus());
  total_count_ += other.total_count_;
  max_finite_latency_ = std::max(max_finite_latency_, other.max_finite_latency_);
}

Percentiles Histogram::get_percentiles() const {
  return {find_quantile(5000), find_quantile(9900), find_quantile(9990), find_quantile(9999),
          find_quantile(10000)};
}

std::vector<std::pair<Duration, uint64_t>> Histogram::list_buckets() const {
  std::vector<std::pair<Duration, uint64_t>> buckets;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    if (bucket_counts_[index] == 0) continue;
    buckets.emplace_back(std::min(Duration(get_bucket_maximum(index)), max_finite_latency_),
                         bucket_counts_[index]);
  }
  return buckets;
}

std::optional<Duration> Histogram::find_quantile(uint64_t parts_per_10000) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count * 10000 >= total_count_ * parts_per_10000) {
      return std::min(Duration(get_bucket_maximum(index)), max_finite_latency_);
    }
  }
  return std::nullopt;
}

}  // namespace rwal
