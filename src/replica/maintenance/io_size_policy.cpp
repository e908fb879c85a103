#include "replica/maintenance/io_size_policy.h"

#include <algorithm>

namespace rwal {
namespace {

/// With no writable space left, one prewrite covers the commits of this time.
constexpr Duration kMaxPrewriteCoverage = std::chrono::milliseconds(20);
constexpr uint64_t kMinPrewriteBytes = 2 * kMinIoBytes;

uint64_t clamp_io_bytes(double byte_count, uint64_t min_bytes) {
  return static_cast<uint64_t>(std::clamp<double>(byte_count, static_cast<double>(min_bytes), kMaxIoBytes));
}

/// The product of these factors is constant if one sample in five is high. The size of a sample does not
/// count, so a stall has no more effect than any other high sample.
double get_percentile_factor(bool is_sample_high, double gain) {
  return is_sample_high ? 1 + 4 * gain : 1 - gain;
}

/// Commits use only prewritten space, so this exceeds the reserved space plus the batches in flight.
uint64_t get_prewrite_target(const StorageState& state) {
  return std::min(state.capacity_bytes / 8, 256 * kMiB) + 2 * state.segment_bytes;
}

}  // namespace

uint64_t get_missing_prewritten_bytes(const StorageState& state) {
  return std::min(state.unprepared_bytes,
                  subtract_saturating(get_prewrite_target(state), state.get_writable_bytes()));
}

void IoSizePolicy::record_exclusive_flush(Duration latency) {
  constexpr double kGain = 1.0 / 64;
  const double seconds = to_seconds(latency);
  if (exclusive_flush_seconds_ == 0) exclusive_flush_seconds_ = seconds;
  // The estimate does not pass the sample, so it is exact if the latency is constant.
  exclusive_flush_seconds_ =
      std::clamp(seconds, exclusive_flush_seconds_ * get_percentile_factor(false, kGain),
                 exclusive_flush_seconds_ * get_percentile_factor(true, kGain));
}

void IoSizePolicy::record_shared_flush(Duration latency, ReadPriority priority) {
  // Low, because a new size takes effect only with the next read, several flushes later.
  constexpr double kGain = 1.0 / 256;
  ReadLimit& limit = priority == ReadPriority::kBackground ? reader_limit_ : catch_up_limit_;
  // The slowest commit waits for one flush period and its own flush. If commits use the fraction u of the
  // bandwidth, a period that is k times longer multiplies that time by (k (1 + u) + 1 - u) / 2. No read can
  // gain on the log above u = 1/2, so that is the worst case.
  const double max_period_ratio = (4 * limit.max_commit_slowdown - 1) / 3;
  const bool is_too_slow = to_seconds(latency) > max_period_ratio * exclusive_flush_seconds_;
  limit.bytes = clamp_io_bytes(static_cast<double>(limit.bytes) / get_percentile_factor(is_too_slow, kGain),
                               limit.min_bytes);
}

void IoSizePolicy::record_transfer(uint64_t byte_count, Duration duration) {
  const double rate = static_cast<double>(byte_count) / to_seconds(std::max(duration, Duration(1)));
  unloaded_bytes_ = clamp_io_bytes(rate * to_seconds(max_io_time_), kMinIoBytes);
}

uint64_t IoSizePolicy::get_prewrite_bytes(const StorageState& state, double commit_load) const {
  const uint64_t target_bytes = get_prewrite_target(state);
  const uint64_t writable_bytes = state.get_writable_bytes();
  if (commit_load == 0 && (!prewrites_on_demand_ || state.needs_compaction || writable_bytes < target_bytes))
    return std::max(unloaded_bytes_, kMinPrewriteBytes);
  // Only a prewrite shows that a full file system has space again.
  if (writable_bytes >= target_bytes) return state.is_file_system_full ? kMinPrewriteBytes : 0;
  // A flush waits behind one step, so steps are small. But a busy device serves at most one step per flush,
  // so they grow when more is missing than the segment in progress.
  const uint64_t low_bytes = target_bytes - state.segment_bytes;
  const double missing_fraction =
      static_cast<double>(subtract_saturating(low_bytes, writable_bytes)) / static_cast<double>(low_bytes);
  return clamp_io_bytes(missing_fraction * commit_load * to_seconds(kMaxPrewriteCoverage), kMinPrewriteBytes);
}

}  // namespace rwal
