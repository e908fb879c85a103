#pragma once

#include <functional>
#include <queue>
#include <tuple>
#include <vector>

#include "base/types.h"

namespace rwal::simulation {

using Action = std::function<void()>;

/// The simulated clock. Actions run in order of their time, then in the order in which they were scheduled.
class Scheduler {
 public:
  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  [[nodiscard]] TimePoint get_time() const { return now_; }
  void schedule(Duration delay, Action action);
  void run_for(Duration duration);

 private:
  /// Time, sequence number, and index into `actions_`.
  using Event = std::tuple<TimePoint, uint32_t, uint32_t>;

  TimePoint now_ = kStartTime;
  uint32_t event_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace rwal::simulation
