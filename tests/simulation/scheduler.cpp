#include "simulation/scheduler.h"

namespace rwal::simulation {

void Scheduler::schedule(Duration delay, Action action) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.emplace(now_ + std::max(delay, Duration{}), event_count_++, index);
}

void Scheduler::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (!events_.empty() && std::get<TimePoint>(events_.top()) <= end_time) {
    const auto [time, sequence, index] = events_.top();
    events_.pop();
    now_ = time;
    const Action action = std::move(actions_[index]);
    free_indexes_.push_back(index);
    action();
  }
  now_ = end_time;
}

}  // namespace rwal::simulation
