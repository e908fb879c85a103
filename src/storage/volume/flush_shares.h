#pragma once

#include <algorithm>

#include "storage/volume/records.h"

namespace rwal {

struct FlushLimits {
  uint64_t max_bytes = kMiB;
  /// What one store may write in an average flush, while commits of other stores wait for the same flushes.
  uint64_t share_bytes = max_bytes;
};

/// The token bucket of one store.
struct ShareBucket {
  uint64_t charged_bytes = 0;
  uint64_t empty_flush_number = 0;  ///< The last flush that left it less than a share.
};

/// Keeps flushes short for the commits that wait for them. See journal/volume-flushes.md.
///
/// Each store has a token bucket. A burst can therefore use whole flushes, but a lasting backlog cannot.
class FlushShares {
 public:
  void start_flush(uint64_t flush_number, const FlushLimits& limits) {
    // Enough for the backlog of a busy log after a failover.
    constexpr uint64_t kBurstFlushCount = 16;
    flush_number_ = flush_number;
    share_bytes_ = std::min(limits.share_bytes, limits.max_bytes);
    issued_bytes_ += share_bytes_;
    burst_bytes_ = kBurstFlushCount * limits.max_bytes;
  }

  /// Returns true if a recent flush had batches that commits waited for.
  [[nodiscard]] bool has_recent_commits() const { return is_recent(commit_flush_number_); }

  [[nodiscard]] uint64_t get_max_turn_bytes(const ShareBucket& bucket) const {
    constexpr uint64_t kBacklogFlushCount = 2048;
    if (!is_recent(shared_flush_number_)) return UINT64_MAX;
    // Each pause of a lasting backlog would otherwise end in a burst.
    const bool has_backlog = is_recent(bucket.empty_flush_number, kBacklogFlushCount);
    return std::min(get_token_bytes(bucket), has_backlog ? share_bytes_ * 3 / 2 : UINT64_MAX);
  }

  /// Call for each turn with batches that commits wait for.
  void charge_turn(StoreNumber store, uint64_t batch_bytes, ShareBucket& bucket) {
    const uint64_t token_bytes = subtract_saturating(get_token_bytes(bucket), batch_bytes);
    bucket.charged_bytes = issued_bytes_ - token_bytes;
    if (token_bytes < share_bytes_) bucket.empty_flush_number = flush_number_;
    if (std::exchange(last_store_, store) != store && has_recent_commits())
      shared_flush_number_ = flush_number_;
    commit_flush_number_ = flush_number_;
  }

 private:
  [[nodiscard]] bool is_recent(uint64_t flush_number, uint64_t flush_count = 128) const {
    return flush_number != 0 && flush_number_ - flush_number < flush_count;
  }
  [[nodiscard]] uint64_t get_token_bytes(const ShareBucket& bucket) const {
    return std::min(issued_bytes_ - bucket.charged_bytes, burst_bytes_);
  }

  uint64_t flush_number_ = 0;
  uint64_t issued_bytes_ = kGiB;  ///< To each bucket, which starts full.
  uint64_t share_bytes_ = 0;
  uint64_t burst_bytes_ = 0;
  StoreNumber last_store_ = 0;
  uint64_t commit_flush_number_ = 0;
  uint64_t shared_flush_number_ = 0;  ///< The last flush whose commits followed those of another store.
};

}  // namespace rwal
