#pragma once

#include <set>

#include "storage/volume/layout.h"

namespace rwal {

/// The prewritten extents that nothing owns.
///
/// A recovery verifies the writes of the last flush, and they may be in extents that the same flush has
/// released. So an extent is free only after the flush that follows its release.
class ExtentAllocator {
 public:
  void add_free_extent(ExtentNumber extent) {
    const bool is_new = free_.insert(extent).second;
    RWAL_ASSERT(is_new, "extent={} is already free", extent);
  }

  /// Removes a free extent. It continues `previous` in the file if possible, so that one write covers both.
  ExtentNumber allocate_after(std::span<const ExtentNumber> previous) {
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

  /// Call when a flush is durable, with the extents that it has released.
  void complete_flush(std::vector<ExtentNumber> released) {
    for (const ExtentNumber extent : released_) add_free_extent(extent);
    released_ = std::move(released);
  }

  [[nodiscard]] uint64_t get_free_count() const { return free_.size(); }
  /// Returns how many extents the next flush frees.
  [[nodiscard]] uint64_t get_released_count() const { return released_.size(); }

 private:
  std::set<ExtentNumber> free_;
  std::vector<ExtentNumber> released_;
};

}  // namespace rwal
