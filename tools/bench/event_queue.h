#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "platform/adaptive_mutex.h"

namespace rwal {

/// Passes events from any threads to one consumer, which polls.
template <typename Event>
class EventQueue {
 public:
  void push_event(const Event& event) { push_events({&event, 1}); }

  void push_events(std::span<const Event> events) {
    const std::scoped_lock lock(mutex_);
    pushed_.insert(pushed_.end(), events.begin(), events.end());
  }

  /// The result is valid until the next call.
  std::span<const Event> take_events() {
    taken_.clear();
    const std::scoped_lock lock(mutex_);
    taken_.swap(pushed_);
    return taken_;
  }

 private:
  AdaptiveMutex mutex_;
  std::vector<Event> pushed_;
  std::vector<Event> taken_;
};

}  // namespace rwal
