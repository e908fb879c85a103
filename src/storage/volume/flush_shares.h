#pragma once

#include <algorithm>

#include "storage/volume/records.h"

namespace rwal {

struct FlushLimits {
  uint64_t max_bytes = kMiB;
  /// What one store may write in an average flush, while commits of other stores wait for the same flushes.
  uint64_t share_bytes = max_bytes;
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
    issued_bytes_ += std::min(limits.share_bytes, limits.max_bytes);
    burst_bytes_ = kBurstFlushCount * limits.max_bytes;
  }

  /// Returns true if a recent flush had batches that commits waited for.
  [[nodiscard]] bool has_recent_commits() const { return is_recent(commit_flush_number_); }

  /// `charged_bytes` is the store's bucket.
  [[nodiscard]] uint64_t get_max_turn_bytes(uint64_t charged_bytes) const {
    return is_recent(shared_flush_number_) ? get_token_bytes(charged_bytes) : UINT64_MAX;
  }

  /// Call for each turn with batches that commits wait for.
  void charge_turn(StoreNumber store, uint64_t batch_bytes, uint64_t& charged_bytes) {
    charged_bytes = issued_bytes_ - subtract_saturating(get_token_bytes(charged_bytes), batch_bytes);
    if (std::exchange(last_store_, store) != store && has_recent_commits())
      shared_flush_number_ = flush_number_;
    commit_flush_number_ = flush_number_;
  }

 private:
  [[nodiscard]] bool is_recent(uint64_t flush_number) const {
    constexpr uint64_t kRecentFlushCount = 128;
    return flush_number != 0 && flush_number_ - flush_number < kRecentFlushCount;
  }
  [[nodiscard]] uint64_t get_token_bytes(uint64_t charged_bytes) const {
    return std::min(issued_bytes_ - charged_bytes, burst_bytes_);
  }

  uint64_t flush_number_ = 0;
  uint64_t issued_bytes_ = kGiB;  ///< To each bucket, which starts full.
  uint64_t burst_bytes_ = 0;
  StoreNumber last_store_ = 0;
  uint64_t commit_flush_number_ = 0;
  uint64_t shared_flush_number_ = 0;  ///< The last flush whose commits followed those of another store.
};

}  // namespace rwal
