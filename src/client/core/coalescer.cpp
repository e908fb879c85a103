#include "client/core/coalescer.h"

#include <algorithm>

#include "base/moving_average.h"
#include "client/core/prefetch.h"

namespace rwal {
namespace {

/// A thread of the primary should receive about this many frames within one commit latency.
constexpr uint32_t kFramesPerLatency = 64;
// The interval stays between a sixteenth and a quarter of the latency.
constexpr uint32_t kMinConnectionCount = kFramesPerLatency / 16;
constexpr uint32_t kMaxConnectionCount = kFramesPerLatency / 4;
/// Half a commit latency, about one flush. A confirmation then wakes the owner before its timer does.
constexpr uint32_t kPostponedIntervalCount = kFramesPerLatency / kMinConnectionCount / 2;
/// A message costs both sides about 25 us, so this bounds that cost for all sockets together to under a core.
constexpr Duration kIntervalPerBusySocket = std::chrono::microseconds(40);
constexpr Duration kMaxSocketInterval = std::chrono::microseconds(500);
/// For a few slow channels.
constexpr Duration kMaxChannelInterval = std::chrono::microseconds(400);
constexpr Duration kBusyWindow = std::chrono::milliseconds(2);
constexpr Duration kLatencyPeriod = std::chrono::milliseconds(20);
/// Fewer slow channels do not show that the nodes are overloaded.
constexpr size_t kMinOverloadChannelCount = 8;
/// With this many channels, a frame carries several commits only after a longer interval.
constexpr size_t kManyChannelCount = 384;
constexpr Duration kMaxManyChannelInterval = std::chrono::milliseconds(10);
constexpr size_t kPrefetchDistance = 2;
constexpr TimePoint kNoDispatch = TimePoint::max();
/// A write takes about 25 us. Fewer for each group of events would add calls of epoll.
constexpr int kLanesPerDispatch = 3;
/// A lane may join a dispatch this part of the interval early, which saves it a wake-up of its own.
constexpr int kLaneToleranceDivisor = 8;

}  // namespace

size_t Coalescer::select_lane(const std::string& address) {
  if (const auto entry = lane_indexes_.find(address); entry != lane_indexes_.end()) return entry->second;
  const std::scoped_lock lock(mutex_);
  lanes_.emplace_back();
  return lane_indexes_[address] = lanes_.size() - 1;
}

void Coalescer::request_dispatch(Source& source) {
  std::unique_lock lock(mutex_);
  lanes_[source.lane_index_.load(std::memory_order_relaxed)].sources.push_back(&source);
  if (is_active_) return;
  is_active_ = true;
  lock.unlock();
  options_.wake_owner();
}

void Coalescer::limit_delay(Duration timeout) {
  if (timeout < (kPostponedIntervalCount + 1) * options_.min_interval && !is_urgent_.exchange(true))
    options_.wake_owner();
}

bool Coalescer::end_burst(TimePoint now) {
  if (!is_active_) return false;
  // Bursts at the rate of `min_interval` come as often slightly early as slightly late.
  if (now + options_.min_interval / 2 >= dispatch_time_.load()) return true;
  cancel_postponement();
  return false;
}

void Coalescer::cancel_postponement() {
  if (is_postponed_ && is_postponed_.exchange(false)) options_.wake_owner();
}

void Coalescer::cancel_dispatch(Source& source) {
  const std::scoped_lock lock(mutex_);
  for (Lane& lane : lanes_) std::erase(lane.sources, &source);
}

void Coalescer::record_confirmation(Duration latency, uint32_t connections_per_thread) {
  const Duration interval = latency *
                            std::clamp(connections_per_thread, kMinConnectionCount, kMaxConnectionCount) /
                            kFramesPerLatency;
  update_moving_average(interval_, std::min(interval, options_.max_interval), 1.0 / 16);
}

void Coalescer::record_channel_confirmation(Duration latency, uint64_t& period_index) {
  if (std::exchange(period_index, period_index_) != period_index_) channel_latencies_.push_back(latency);
}

void Coalescer::dispatch_if_due(TimePoint now) {
  if (!is_active_ || now < get_due_time()) return;
  is_postponed_ = false;
  dispatch_sources(now, /*takes_all_lanes=*/get_busy_socket_count() <= kMaxJointLaneCount);
}

void Coalescer::dispatch_for_caller(TimePoint now) {
  // Set first: `end_burst` must be able to cancel it for each commit that this dispatch misses.
  is_postponed_ = true;
  dispatch_sources(now, /*takes_all_lanes=*/true);
}

TimePoint Coalescer::get_due_time() const {
  if (is_urgent_) return {};
  return dispatch_time_.load() + (is_postponed_ ? kPostponedIntervalCount * get_interval() : Duration{});
}

void Coalescer::update_shared_intervals(TimePoint now) {
  if (const Duration elapsed = now - window_start_time_; elapsed >= kBusyWindow) {
    const bool was_busy = busy_socket_count_ > 1 && elapsed < 2 * kBusyWindow;
    const int socket_count = was_busy ? busy_socket_count_ * options_.thread_count : 0;
    socket_interval_ = std::min(socket_count * kIntervalPerBusySocket, kMaxSocketInterval);
    last_socket_count_.store(socket_count, std::memory_order_relaxed);
    window_start_time_ = now;
    ++window_index_;
    busy_socket_count_ = 0;
  }
  if (now - period_start_time_ < kLatencyPeriod || channel_latencies_.empty()) return;
  const auto median = channel_latencies_.begin() + (std::ssize(channel_latencies_) - 1) / 2;
  std::ranges::nth_element(channel_latencies_, median);
  const Duration interval =
      channel_latencies_.size() < kManyChannelCount
          ? std::min(*median * kMinConnectionCount / kFramesPerLatency, options_.max_interval)
          : std::min(*median * kMaxConnectionCount / kFramesPerLatency, kMaxManyChannelInterval);
  channel_interval_ = channel_latencies_.size() < kMinOverloadChannelCount
                          ? std::min(interval, kMaxChannelInterval)
                          : interval;
  period_start_time_ = now;
  ++period_index_;
  channel_latencies_.clear();
}

void Coalescer::take_sources(TimePoint now, bool takes_all_lanes) {
  const Duration interval = get_interval();
  TimePoint dispatch_time = kNoDispatch;
  int taken_count = 0;
  const std::scoped_lock lock(mutex_);
  for (size_t offset = 0, first_index = next_lane_index_; offset < lanes_.size(); ++offset) {
    const size_t index = (first_index + offset) % lanes_.size();
    Lane& lane = lanes_[index];
    const bool is_due = lane.dispatch_time <= now + interval / kLaneToleranceDivisor;
    if (!lane.sources.empty() && (takes_all_lanes || (is_due && taken_count < kLanesPerDispatch))) {
      dispatched_sources_.insert(dispatched_sources_.end(), lane.sources.begin(), lane.sources.end());
      lane.sources.clear();
      lane.dispatch_time = now + interval;
      ++taken_count;
      next_lane_index_ = index + 1;
      if (index != kDefaultLaneIndex && std::exchange(lane.window_index, window_index_) != window_index_)
        ++busy_socket_count_;
    } else if (lane.sources.empty() && (takes_all_lanes || is_due)) {
      continue;
    }
    dispatch_time = std::min(dispatch_time, lane.dispatch_time);
  }
  is_active_ = dispatch_time != kNoDispatch;
  if (is_active_) dispatch_time_ = dispatch_time;
}

void Coalescer::dispatch_sources(TimePoint now, bool takes_all_lanes) {
  takes_all_lanes |= is_urgent_ && is_urgent_.exchange(false);
  update_shared_intervals(now);
  if (get_last_interval() != get_interval()) last_interval_.store(get_interval(), std::memory_order_relaxed);
  take_sources(now, takes_all_lanes);
  for (const Source* source : dispatched_sources_) prefetch_object(*source);
  for (size_t index = 0; index < dispatched_sources_.size() + kPrefetchDistance; ++index) {
    if (index < dispatched_sources_.size()) dispatched_sources_[index]->prefetch_state();
    if (index >= kPrefetchDistance) dispatched_sources_[index - kPrefetchDistance]->dispatch_submissions();
  }
  dispatched_sources_.clear();
}

}  // namespace rwal
