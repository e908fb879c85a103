#include "replica/log/catch_up_pacer.h"

#include <algorithm>

namespace rwal {
namespace {

/// A batch takes as much of a handler's time as this many more bytes would.
constexpr uint64_t kCatchUpBytesPerBatch = 512;
/// A round of the node can start a turn this much late without lowering the rate.
constexpr Duration kMaxTurnLateness = std::chrono::milliseconds(1);
/// `FeedPolicy` replaces a sender after about a second without progress.
constexpr Duration kMaxTurnInterval = std::chrono::milliseconds(400);

}  // namespace

TimePoint CatchUpPacer::reserve_turn(LogId log_id, const std::string& node, uint64_t byte_count,
                                     uint64_t batch_count, TimePoint turn_time, TimePoint now) {
  const Duration cost((byte_count + kCatchUpBytesPerBatch * batch_count) * std::nano::den /
                      bytes_per_second_);
  const TimePoint min_time = now - kMaxTurnLateness;
  const TimePoint max_time = now + kMaxTurnInterval;
  last_turn_time_ = std::min(std::max(last_turn_time_, min_time) + cost, max_time);
  const auto moves = move_counts_.find(node);
  const Duration interval = moves != move_counts_.end() ? moves->second * cost : cost;
  const TimePoint time = std::clamp(std::max(turn_time, min_time) + interval, last_turn_time_, max_time);
  if (time > now) turns_.emplace(time, log_id);
  return time;
}

std::vector<LogId> CatchUpPacer::take_due_logs(TimePoint now) {
  std::vector<LogId> log_ids;
  for (; get_deadline() <= now; turns_.pop()) log_ids.push_back(turns_.top().second);
  return log_ids;
}

}  // namespace rwal
