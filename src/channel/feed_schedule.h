#pragma once

#include <algorithm>
#include <queue>
#include <vector>

#include "protocol/network.h"

namespace rwal {

/// Collects output that no commit waits for, so that a process sends it at most once in each interval. One
/// write and one wake-up of the receiver then serve all logs. See journal/cheap-messages.md.
class FeedSchedule {
 public:
  FeedSchedule(Duration min_interval, Duration max_interval)
      : min_interval_(min_interval),
        max_interval_(std::max(min_interval, max_interval)),
        interval_(min_interval) {}

  /// Each feed costs a write and a wake-up for each socket. With many active logs, every socket has output.
  void set_active_log_count(int64_t count) {
    interval_ = std::clamp(min_interval_ * count / kLogsPerMinInterval, min_interval_, max_interval_);
  }

  /// `id` is a channel with a deferred message, or the main socket of a group with held frames.
  void add_entry(TimePoint due_time, ConnectionId id) { entries_.emplace(due_time, id); }

  /// Returns the entries to send now.
  std::vector<ConnectionId> take_due_ids(TimePoint now) {
    std::vector<ConnectionId> ids;
    if (now < get_deadline()) return ids;
    feed_time_ = now + interval_;
    for (; !entries_.empty() && entries_.top().first <= now; entries_.pop())
      ids.push_back(entries_.top().second);
    return ids;
  }

  [[nodiscard]] TimePoint get_deadline() const {
    return entries_.empty() ? TimePoint::max() : std::max(feed_time_, entries_.top().first);
  }

 private:
  using Entry = std::pair<TimePoint, ConnectionId>;

  static constexpr int64_t kLogsPerMinInterval = 64;

  const Duration min_interval_;
  const Duration max_interval_;
  Duration interval_;
  TimePoint feed_time_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

}  // namespace rwal
