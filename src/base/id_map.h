#pragma once

#include <bit>
#include <boost/iterator/iterator_facade.hpp>
#include <initializer_list>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/preloader.h"

namespace rwal {

/// A hash map for integer keys that no remote side chooses. A lookup usually reads one slot, whose address
/// `preload_entry` can compute. Boost's flat map reads two cache lines in turn, and hides both addresses.
/// Insertions and removals invalidate iterators and references.
template <typename Value>
class IdMap {
 public:
  using key_type = uint64_t;
  using mapped_type = Value;
  using value_type = std::pair<uint64_t, Value>;

 private:
  using Slot = std::optional<value_type>;

  template <typename SlotType, typename Entry>
  class Iterator
      : public boost::iterator_facade<Iterator<SlotType, Entry>, Entry, std::forward_iterator_tag> {
   public:
    Iterator() = default;
    /// Advances to the first used slot from `slot` on.
    Iterator(SlotType* slot, SlotType* end) : slot_(slot), end_(end) {
      while (slot_ != end_ && !*slot_) ++slot_;
    }

   private:
    friend class boost::iterator_core_access;
    void increment() { *this = {slot_ + 1, end_}; }
    [[nodiscard]] bool equal(const Iterator& other) const { return slot_ == other.slot_; }
    [[nodiscard]] Entry& dereference() const { return **slot_; }

    SlotType* slot_ = nullptr;
    SlotType* end_ = nullptr;
  };

 public:
  using iterator = Iterator<Slot, value_type>;
  using const_iterator = Iterator<const Slot, const value_type>;

  IdMap() = default;
  IdMap(std::initializer_list<value_type> entries) {
    for (const value_type& entry : entries) insert(end(), entry);
  }
  IdMap(const IdMap&) = default;
  IdMap& operator=(const IdMap&) = default;
  IdMap(IdMap&& other) noexcept : slots_(std::move(other.slots_)), size_(std::exchange(other.size_, 0)) {}
  IdMap& operator=(IdMap&& other) noexcept {
    slots_ = std::exchange(other.slots_, {});
    size_ = std::exchange(other.size_, 0);
    return *this;
  }
  ~IdMap() = default;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] iterator begin() { return {slots_.data(), slots_.data() + slots_.size()}; }
  [[nodiscard]] iterator end() { return {slots_.data() + slots_.size(), slots_.data() + slots_.size()}; }
  [[nodiscard]] const_iterator begin() const { return {slots_.data(), slots_.data() + slots_.size()}; }
  [[nodiscard]] const_iterator end() const {
    return {slots_.data() + slots_.size(), slots_.data() + slots_.size()};
  }

  /// Returns null if `key` is absent.
  [[nodiscard]] const Value* find_value(uint64_t key) const {
    if (slots_.empty()) return nullptr;
    const Slot& slot = slots_[find_index(key)];
    return slot ? &slot->second : nullptr;
  }
  [[nodiscard]] Value* find_value(uint64_t key) {
    return const_cast<Value*>(std::as_const(*this).find_value(key));
  }
  /// Returns `Value{}` if `key` is absent.
  [[nodiscard]] Value get_or_default(uint64_t key) const {
    const Value* value = find_value(key);
    return value != nullptr ? *value : Value{};
  }
  [[nodiscard]] bool contains(uint64_t key) const { return find_value(key) != nullptr; }
  [[nodiscard]] const Value& at(uint64_t key) const {
    const Value* value = find_value(key);
    RWAL_ASSERT(value != nullptr, "the map has no key={}", key);
    return *value;
  }
  /// Call it once the map object itself is loaded.
  void preload_entry(uint64_t key) const {
    if (!slots_.empty()) Preloader::load_objects(slots_[compute_home_index(key)]);
  }

  Value& operator[](uint64_t key) {
    if (Value* value = find_value(key)) return *value;
    if (2 * ++size_ > slots_.size()) grow_slots();
    return slots_[find_index(key)].emplace(key, Value{}).second;
  }
  /// For the codecs. Keeps the value of an existing key.
  void insert(iterator /*hint*/, value_type entry) {
    if (!contains(entry.first)) (*this)[entry.first] = std::move(entry.second);
  }

  /// Returns the number of removed entries.
  size_t erase(uint64_t key) {
    if (!contains(key)) return 0;
    const size_t mask = slots_.size() - 1;
    size_t gap = find_index(key);
    // Moves back each later entry of the cluster whose probe sequence passes the gap.
    for (size_t index = (gap + 1) & mask; slots_[index]; index = (index + 1) & mask) {
      if (((index - compute_home_index(slots_[index]->first)) & mask) < ((index - gap) & mask)) continue;
      slots_[std::exchange(gap, index)] = std::move(slots_[index]);
    }
    slots_[gap].reset();
    --size_;
    return 1;
  }
  void erase_if(const auto& predicate) {
    std::vector<uint64_t> keys;
    for (const value_type& entry : std::as_const(*this)) {
      if (predicate(entry)) keys.push_back(entry.first);
    }
    for (const uint64_t key : keys) erase(key);
  }

 private:
  [[nodiscard]] size_t compute_home_index(uint64_t key) const {
    // Fibonacci hashing spreads consecutive keys evenly. The low bits of the rotated product select the slot,
    // so that inserting in the order of a larger map's slots forms no long cluster.
    return std::rotl(key * 0x9E3779B97F4A7C15U, 32) & (slots_.size() - 1);
  }
  /// Returns the slot of `key`, or else the free one for it.
  [[nodiscard]] size_t find_index(uint64_t key) const {
    size_t index = compute_home_index(key);
    while (slots_[index] && slots_[index]->first != key) index = (index + 1) & (slots_.size() - 1);
    return index;
  }
  void grow_slots() {
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(std::max<size_t>(8, 2 * slots_.size())))) {
      if (slot) slots_[find_index(slot->first)] = std::move(slot);
    }
  }

  std::vector<Slot> slots_;  ///< A power of two, and at most half are used. Linear probing.
  size_t size_ = 0;
};

}  // namespace rwal
