#pragma once

#include <vector>

#include "base/preloader.h"

namespace rwal {

/// A FIFO queue of trivially copyable values. While it is short it keeps reusing the same cache lines,
/// whereas a `std::deque` advances through memory and allocates.
template <typename Value>
class CompactQueue {
  static_assert(std::is_trivially_copyable_v<Value>);

 public:
  [[nodiscard]] bool empty() const { return values_.empty(); }
  [[nodiscard]] size_t size() const { return values_.size() - front_index_; }
  [[nodiscard]] const Value& front() const { return values_[front_index_]; }

  void push_back(const Value& value) { values_.push_back(value); }
  void pop_front() {
    if (2 * ++front_index_ < values_.size()) return;
    values_.erase(values_.begin(), values_.begin() + static_cast<ptrdiff_t>(front_index_));
    front_index_ = 0;
    if (values_.empty() && values_.capacity() > kMaxIdleCapacity) values_.shrink_to_fit();
  }

  /// Call it once the queue object itself is loaded.
  void preload_ends() const {
    if (!empty()) Preloader::load_objects(front());
    Preloader::load_next_element(values_);
  }

 private:
  static constexpr size_t kMaxIdleCapacity = 1024;

  std::vector<Value> values_;
  size_t front_index_ = 0;  ///< Zero, or less than half of `values_`.
};

}  // namespace rwal
