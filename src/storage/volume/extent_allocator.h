#pragma once

#include <deque>
#include <set>

#include "storage/volume/layout.h"

namespace rwal {

/// The extents that nothing owns.
///
/// A recovery verifies the writes of the last flush, and they may be in extents that the same flush has
/// released. So an extent is free only after the flush that follows its release. It is *unconfirmed* while
/// that flush syncs.
class ExtentAllocator {
 public:
  void add_free_extent(ExtentNumber extent) {
    const bool is_new = free_.insert(extent).second;
    RWAL_ASSERT(is_new, "extent={} is already free", extent);
  }

  /// The first write to such an extent lengthens its flush, so the others go first.
  void add_unwritten_extent(ExtentNumber extent) { unwritten_.push_back(extent); }

  /// Removes a free extent. It continues `previous` in the file if possible, so that one write covers both.
  ExtentNumber allocate_after(std::span<const ExtentNumber> previous) {
    if (free_.empty() && !unwritten_.empty()) {
      add_free_extent(unwritten_.front());
      unwritten_.pop_front();
    } else if (free_.empty() && !unconfirmed_.empty()) {
      confirm_flush();
      is_sync_required_ = true;
    }
    auto extent = previous.empty() ? free_.end() : free_.find(previous.back() + 1);
    if (extent == free_.end()) extent = free_.begin();
    RWAL_ASSERT(extent != free_.end(), "no extent is free: released_count={}", released_.size());
    return free_.extract(extent).value();
  }

  std::vector<ExtentNumber> allocate_extents(uint64_t count) {
    std::vector<ExtentNumber> extents;
    while (extents.size() < count) extents.push_back(allocate_after(extents));
    return extents;
  }

  /// Call when a flush is written, with the extents that it has released.
  void complete_flush(std::vector<ExtentNumber> released) {
    unconfirmed_.insert(unconfirmed_.end(), released_.begin(), released_.end());
    released_ = std::move(released);
  }
  /// Call when that flush is durable.
  void confirm_flush() {
    for (const ExtentNumber extent : unconfirmed_) add_free_extent(extent);
    unconfirmed_.clear();
    is_sync_required_ = false;
  }
  /// Returns true if unconfirmed extents were allocated, for lack of others. No write to an allocated extent
  /// may then precede `confirm_flush`.
  [[nodiscard]] bool is_sync_required() const { return is_sync_required_; }

  [[nodiscard]] uint64_t get_free_count() const {
    return free_.size() + unwritten_.size() + unconfirmed_.size();
  }
  /// Returns how many extents the next flush frees.
  [[nodiscard]] uint64_t get_released_count() const { return released_.size(); }

 private:
  std::set<ExtentNumber> free_;
  std::deque<ExtentNumber> unwritten_;
  std::vector<ExtentNumber> unconfirmed_;
  std::vector<ExtentNumber> released_;
  bool is_sync_required_ = false;
};

}  // namespace rwal
