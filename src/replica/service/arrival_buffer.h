#pragma once

#include <boost/container/deque.hpp>

#include "replica/service/intake_queue.h"

namespace rwal {

/// From here on most commits are runs of their own, so the handler limits the rate rather than the disk.
inline constexpr uint64_t kMinWriterCountForBuffering = 1024;

/// Runs that wait out a short stall in their order of arrival. The `IntakeQueue` would double the cost of
/// each, and a handler with thousands of writers would then never catch up. See
/// journal/one-log-copies-and-stalls.md.
class ArrivalBuffer {
 public:
  /// A longer wait is an overload, which needs fair shares.
  static constexpr Duration kMaxWaitTime = std::chrono::milliseconds(100);

  explicit ArrivalBuffer(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }
  /// Returns when the oldest run must move on to the `IntakeQueue`.
  [[nodiscard]] TimePoint get_due_time() const {
    if (empty()) return TimePoint::max();
    if (bytes_ > max_bytes_) return runs_.front().arrival_time;
    return std::min(runs_.front().arrival_time + kMaxWaitTime, min_refusal_time_);
  }

  void push(QueuedCommits queued) {
    min_refusal_time_ = empty() ? queued.refusal_time : std::min(min_refusal_time_, queued.refusal_time);
    bytes_ += sizeof queued + queued.commits.commits.size();
    runs_.push_back(std::move(queued));
  }
  QueuedCommits pop() {
    QueuedCommits queued = std::move(runs_.front());
    runs_.pop_front();
    bytes_ -= sizeof queued + queued.commits.commits.size();
    return queued;
  }

 private:
  uint64_t bytes_ = 0;
  const uint64_t max_bytes_;
  TimePoint min_refusal_time_;  ///< Since it was last empty.
  boost::container::deque<QueuedCommits> runs_;
};

}  // namespace rwal
