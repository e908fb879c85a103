#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "node/node_environment.h"

namespace rwal {

/// Spreads over time what all replicas of a node must do but no commit waits for. Done at once, it would
/// occupy the handlers of this node and of its peers for tens of milliseconds. See
/// journal/batched-epoch-changes.md.
class ReplicaPacer {
 public:
  /// Releases one replica per `interval` on average, and more if the last would wait for over a second.
  ReplicaPacer(const TimePoint& now, Duration interval)
      : now_(now), step_interval_(kMinStepSize * interval) {}

  void add_replica(ReplicaId id) {
    waiting_ids_.push_back(id);
    step_size_ = std::max<size_t>(step_size_, std::ssize(waiting_ids_) * step_interval_ / kMaxWaitTime);
  }

  /// A replica may have been removed since `add_replica`.
  std::vector<ReplicaId> take_due_replicas() {
    if (now_ < get_deadline()) return {};
    const auto end = waiting_ids_.begin() + static_cast<ptrdiff_t>(std::min(step_size_, waiting_ids_.size()));
    std::vector<ReplicaId> ids(waiting_ids_.begin(), end);
    waiting_ids_.erase(waiting_ids_.begin(), end);
    if (waiting_ids_.empty()) step_size_ = kMinStepSize;
    step_time_ = now_ + step_interval_;
    return ids;
  }

  [[nodiscard]] bool contains(ReplicaId id) const { return std::ranges::count(waiting_ids_, id) > 0; }
  [[nodiscard]] TimePoint get_deadline() const {
    return waiting_ids_.empty() ? TimePoint::max() : std::max(step_time_, now_);
  }

 private:
  static constexpr int kMinStepSize = 4;
  static constexpr Duration kMaxWaitTime = std::chrono::seconds(1);

  const TimePoint& now_;
  const Duration step_interval_;
  std::deque<ReplicaId> waiting_ids_;
  size_t step_size_ = kMinStepSize;
  TimePoint step_time_;
};

}  // namespace rwal
