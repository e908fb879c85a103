#include "storage/prewrite_policy.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr uint64_t kMinStepBytes = 512 * kKiB;
/// With no writable space left, one step prewrites the commits of this time.
constexpr Duration kMaxStepCoverage = std::chrono::milliseconds(20);
/// A spare whose flushes wait much longer behind its steps does not count as healthy.
constexpr Duration kMaxStepTime = std::chrono::milliseconds(25);

uint64_t limit_step_bytes(double byte_count) {
  return static_cast<uint64_t>(std::clamp<double>(byte_count, kMinStepBytes, kMaxPrewriteStepBytes));
}

}  // namespace

uint64_t get_prewrite_step_bytes(const StorageState& state, double commit_load, double prewrite_rate) {
  if (commit_load == 0) return limit_step_bytes(prewrite_rate * to_seconds(kMaxStepTime));
  // Commits use only prewritten space, so this exceeds the reserved space plus the batches in flight.
  const uint64_t target_bytes = std::min(state.capacity_bytes / 8, 256 * kMiB) + 2 * state.segment_bytes;
  const uint64_t writable_bytes = state.get_writable_bytes();
  if (writable_bytes >= target_bytes) return 0;
  // A flush waits behind one step, so steps are small. But a busy device serves at most one step per flush,
  // so they grow when more is missing than the segment in progress.
  const uint64_t low_bytes = target_bytes - state.segment_bytes;
  const double missing_fraction =
      static_cast<double>(subtract_saturating(low_bytes, writable_bytes)) / static_cast<double>(low_bytes);
  return limit_step_bytes(missing_fraction * commit_load * to_seconds(kMaxStepCoverage));
}

}  // namespace rwal
