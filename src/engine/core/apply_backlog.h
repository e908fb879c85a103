#pragma once

#include <algorithm>

#include "engine/core/host_core.h"

namespace rwal {

/// Bounds the commits that the host has copied and not yet applied, by their size and by the time that the
/// engine will need to apply them.
class ApplyBacklog {
 public:
  ApplyBacklog(size_t max_bytes, Duration timeout) : max_bytes_(max_bytes), timeout_(timeout) {}

  /// Fails with kOverloaded if the backlog is full.
  Result<void> add_commit(size_t commit_bytes) {
    const size_t max_count = compute_max_count();
    if (commit_count_ > 0 && (byte_count_ + commit_bytes > max_bytes_ || commit_count_ >= max_count)) {
      return make_error(
          ErrorCode::kOverloaded,
          "the engine has pending_count={} of max_count={}, and pending_bytes={} of max_buffered_bytes={}",
          commit_count_, max_count, byte_count_, max_bytes_);
    }
    ++commit_count_;
    byte_count_ += commit_bytes;
    return {};
  }

  void remove_commit(size_t commit_bytes) {
    --commit_count_;
    byte_count_ -= commit_bytes;
  }

  /// Reports that the engine has applied `commit_count` commits in `duration`.
  void record_apply(size_t commit_count, Duration duration) {
    if (apply_duration_ > timeout_) {
      // Earlier measurements keep the weight of half a timeout.
      applied_count_ = compute_max_count() / 2;
      apply_duration_ = timeout_ / 2;
    }
    apply_duration_ += duration;
    applied_count_ += commit_count;
  }

 private:
  /// Lets an engine whose cost is that of a group, and not of its commits, show its rate.
  static constexpr size_t kMinCount = 16;

  [[nodiscard]] size_t compute_max_count() const {
    // A short measurement is mostly noise, so at first the limit grows with each applied commit.
    if (apply_duration_ <= timeout_ / 4) return HostCore::kMaxGroupSize + 4 * applied_count_;
    const double interval_count = to_seconds(timeout_) / to_seconds(apply_duration_);
    return std::max(kMinCount, static_cast<size_t>(interval_count * static_cast<double>(applied_count_)));
  }

  const size_t max_bytes_;
  const Duration timeout_;
  size_t commit_count_ = 0;
  size_t byte_count_ = 0;
  size_t applied_count_ = 0;  ///< In `apply_duration_`.
  Duration apply_duration_{};
};

}  // namespace rwal
