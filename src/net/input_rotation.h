#pragma once

#include <bitset>
#include <cstdint>
#include <initializer_list>
#include <utility>

namespace rwal {

/// The output that each class causes goes to other sockets than that of the rest.
enum class InputClass : uint8_t { kAcknowledgments, kBatches, kCommits, kBackground };

class InputClasses {
 public:
  void add_class(InputClass input_class) { bits_.set(static_cast<size_t>(input_class)); }
  [[nodiscard]] bool empty() const { return bits_.none(); }
  [[nodiscard]] bool contains(InputClass input_class) const {
    return bits_[static_cast<size_t>(input_class)];
  }

 private:
  std::bitset<4> bits_;
};

/// Gives each class of input a round of its own, in turns. Its output then waits for no other class, and the
/// end of a flush waits for a shorter round. That adds no read and no write. See journal/paced-rounds.md.
class InputRotation {
 public:
  struct Turn {
    InputClass input_class = InputClass::kAcknowledgments;
    bool ends_cycle = false;  ///< Each class of sockets with input has now had its turn.
  };

  /// `has_completion` is true if the round has the end of a flush.
  Turn select_turn(InputClasses ready, bool has_completion) {
    using enum InputClass;
    // The sockets that were due may have closed.
    if (find_due_class(ready) == kBackground) served_ = {};
    // The acknowledgments join it, because both cause confirmations.
    is_completion_turn_ = has_completion && !is_completion_turn_;
    if (!is_completion_turn_ && ready.contains(kBackground) && std::exchange(is_background_due_, false))
      return {kBackground};
    const InputClass selected = is_completion_turn_ ? kAcknowledgments : find_due_class(ready);
    if (selected == kBackground || !ready.contains(selected)) return {selected};
    served_.add_class(selected);
    if (find_due_class(ready) != kBackground) return {selected};
    served_ = {};
    is_background_due_ = true;
    return {selected, /*ends_cycle=*/true};
  }

 private:
  /// Returns kBackground if no class of sockets is due.
  [[nodiscard]] InputClass find_due_class(InputClasses ready) const {
    using enum InputClass;
    for (const InputClass input_class : {kAcknowledgments, kBatches, kCommits}) {
      if (ready.contains(input_class) && !served_.contains(input_class)) return input_class;
    }
    return kBackground;
  }

  InputClasses served_;  ///< In this cycle.
  bool is_background_due_ = false;
  bool is_completion_turn_ = false;
};

}  // namespace rwal
