#pragma once

#include <array>
#include <bitset>
#include <cstdint>

namespace rwal {

/// The output that each class causes goes to other sockets than that of the rest.
enum class InputClass : uint8_t { kAcknowledgments, kBatches, kCommits, kBackground };
inline constexpr size_t kInputClassCount = 4;

class InputClasses {
 public:
  void add_class(InputClass input_class) { bits_.set(static_cast<size_t>(input_class)); }
  [[nodiscard]] bool empty() const { return bits_.none(); }
  [[nodiscard]] bool contains(InputClass input_class) const {
    return bits_[static_cast<size_t>(input_class)];
  }

 private:
  std::bitset<kInputClassCount> bits_;
};

/// Gives each round one class of input, whose output then waits for no other class. Acknowledgments and
/// batches go first. Their senders write once for a whole flush or round, so an early read adds no system
/// call. See journal/transport-costs.md.
class InputScheduler {
 public:
  /// Returns kBackground if no class is ready.
  InputClass select_class(InputClasses ready) {
    size_t selected = kInputClassCount - 1;
    int min_slack = INT32_MAX;
    for (size_t index = 0; index < kInputClassCount; ++index) {
      if (!ready.contains(static_cast<InputClass>(index))) {
        skip_counts_[index] = 0;
        continue;
      }
      if (const int slack = kTargetSkipCounts[index] - skip_counts_[index]++; slack < min_slack) {
        selected = index;
        min_slack = slack;
      }
    }
    skip_counts_[selected] = 0;
    return static_cast<InputClass>(selected);
  }

 private:
  /// The class that has exceeded its target most goes first, so none starves.
  static constexpr std::array<int, kInputClassCount> kTargetSkipCounts{0, 0, 2, 5};

  /// The consecutive rounds in which a class was ready, and another one was selected.
  std::array<int, kInputClassCount> skip_counts_{};
};

}  // namespace rwal
