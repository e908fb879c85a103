#pragma once

#include <utility>
#include <vector>

#include "rwal/client.h"

namespace rwal {

/// Calls the outcome callbacks in order. It holds them while an application's thread runs the client,
/// because that thread may hold a lock that a callback takes.
class OutcomeDispatcher {
 public:
  /// Takes a callback that it holds, so that its captures are also destroyed on the network thread.
  void report_outcome(OutcomeCallback& callback, const Outcome& outcome) {
    if (!is_suspended_) return callback(outcome);
    held_outcomes_.emplace_back(std::exchange(callback, nullptr), outcome);
  }

  void suspend_callbacks() { is_suspended_ = true; }
  void resume_callbacks() {
    is_suspended_ = false;
    for (const auto& [callback, outcome] : std::exchange(held_outcomes_, {})) callback(outcome);
  }

  [[nodiscard]] bool has_held_outcomes() const { return !held_outcomes_.empty(); }

 private:
  bool is_suspended_ = false;
  std::vector<std::pair<OutcomeCallback, Outcome>> held_outcomes_;
};

}  // namespace rwal
