#pragma once

#include <array>
#include <cstddef>
#include <cstring>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

namespace rwal {

/// More events would gain little, and their lines would not fit in the first-level cache.
inline constexpr size_t kPreloadedEventCount = 8;

/// Brings the memory that several events will use into the CPU cache, with overlapping misses. Handling the
/// events would wait for each miss in turn, which takes 15 times as long. See journal/cache-misses.md.
///
/// It traverses the objects breadth first: a *step* loads some lines, and defers the code that reads pointers
/// from them. Steps have no side effects, so an omission only costs time. All addresses must be valid until
/// `run_steps` returns, because they are read: a burst of prefetch instructions is unreliable.
class Preloader {
 public:
  static constexpr size_t kLineBytes = 64;

  static void load_bytes(const void* address, size_t size) {
    const auto* bytes = static_cast<const volatile char*>(address);
    for (size_t offset = 0; offset + 1 < size; offset += kLineBytes) read_byte(bytes + offset);
    if (size > 0) read_byte(bytes + size - 1);
  }
  template <typename... Objects>
  static void load_objects(const Objects&... objects) {
    (load_object(objects), ...);
  }
  /// Loads the members of one object from `first` through `last`.
  template <typename First, typename Last>
  static void load_members(const First& first, const Last& last) {
    const auto* start = reinterpret_cast<const char*>(std::addressof(first));
    load_bytes(start, reinterpret_cast<const char*>(std::addressof(last) + 1) - start);
  }
  /// Loads `object` from its start through its member `last`.
  template <typename Object, typename Last>
  static void load_prefix(const Object& object, const Last& last) {
    load_members(*reinterpret_cast<const char*>(std::addressof(object)), last);
  }
  /// Loads what `has_value` reads, which follows the value.
  template <typename Value>
  static void load_presence(const std::optional<Value>& optional) {
    read_byte(reinterpret_cast<const volatile char*>(&optional) + sizeof optional - 1);
  }
  /// Loads the memory that the next `push_back` writes.
  template <typename Value>
  static void load_next_element(const std::vector<Value>& vector) {
    if (vector.size() < vector.capacity()) load_bytes(vector.data() + vector.size(), sizeof(Value));
  }

  /// Calls `step(*this)` after all earlier steps, and after `kDepth - 1` generations of those that they
  /// defer.
  template <int kDepth, typename Function>
  void defer_step(Function step) {
    if constexpr (kDepth == 1) {
      defer_step(step);
    } else {
      defer_step([step](Preloader& next) { next.defer_step<kDepth - 1>(step); });
    }
  }
  /// Calls `step(*this)` after all earlier steps.
  template <typename Function>
  void defer_step(Function step) {
    static_assert(std::is_trivially_copyable_v<Function> && sizeof step <= sizeof(Step::captures));
    Step& entry = steps_.emplace_back();
    std::construct_at(reinterpret_cast<Function*>(entry.captures.data()), step);
    entry.call = [](const Step& stored, Preloader& preloader) {
      // A copy, because the step may grow `steps_`.
      const Function function = *std::launder(reinterpret_cast<const Function*>(stored.captures.data()));
      function(preloader);
    };
  }

  /// Runs the deferred steps, and those that they defer.
  void run_steps() {
    for (size_t index = 0; index < steps_.size(); ++index)  // NOLINT(modernize-loop-convert)
      steps_[index].call(steps_[index], *this);
    steps_.clear();
  }

 private:
  struct Step {
    void (*call)(const Step&, Preloader&);
    alignas(void*) std::array<std::byte, 3 * sizeof(void*)> captures;
  };

  static void read_byte(const volatile char* byte) { [[maybe_unused]] const char value = *byte; }
  template <typename Object>
  static void load_object(const Object& object) {
    // NOLINTNEXTLINE(bugprone-sizeof-expression,misc-redundant-expression): any type, also a pointer.
    load_bytes(static_cast<const void*>(std::addressof(object)),
               sizeof(Object) <= alignof(Object) ? 1 : sizeof(Object));
  }

  std::vector<Step> steps_;
};

}  // namespace rwal
