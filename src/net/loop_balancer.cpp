#include "net/loop_balancer.h"

#include <algorithm>
#include <cmath>

namespace rwal {
namespace {

/// The share of its time in long rounds from which the handler needs relief. Its utilization does not show
/// that, because shorter rounds use up any idle time.
constexpr double kMinLongRoundShare = 0.5;
constexpr double kMinOffloadLoad = 100e6;
/// The load that one thread serves in large reads and writes.
constexpr double kLoadPerCore = 1250e6;
/// The sockets return once the handler would be less busy than this with them.
constexpr double kMaxReturnUtilization = 0.9;
/// A handler that has kept its stream fills its idle time with more rounds, which the sockets would share.
constexpr double kMaxStreamReturnUtilization = 1.1;
/// Above this there are many writers' sockets, which need the wider margin of the usual limit.
constexpr double kMaxStreamReturnLoad = 750e6;
constexpr Duration kAveragingTime = std::chrono::milliseconds(32);
/// The heavy load from which a handler with many logs needs relief. See journal/paced-rounds.md.
constexpr double kMinPacedOffloadLoad = 120e6;
/// Polling doubles the CPU time. Below this load it gains little, because few sockets are offloaded.
constexpr double kMinPollingLoad = 330e6;
/// A burst has this multiple of the mean load.
constexpr double kMinBurstFactor = 2;
/// The backlog after a stall looks like a burst, so only frequent ones count.
constexpr double kMinBurstsPerSecond = 4;
constexpr double kMinBurstCount = 3;
/// Moving sockets takes about as long as a burst, so they stay away for the next one.
constexpr Duration kHoldTime = std::chrono::seconds(1);
/// About a third of a core. Fuller loops need fewer wake-ups, and emptier ones drain a burst sooner.
constexpr double kTargetLoopLoad = 350e6;
/// Covers the intervals between the messages of a heavy log.
constexpr Duration kHeavyPollDuration = std::chrono::microseconds(300);
/// Likewise for large frames. A blocked receiver often starts only after the sender has written a whole one.
constexpr Duration kLargeFramePollDuration = std::chrono::milliseconds(25);
constexpr Duration kLargeFrameAveragingTime = std::chrono::milliseconds(250);
constexpr double kMinLargeFrameLoad = 64e6;
/// Beyond these, large frames wait for each other on one thread.
constexpr double kMaxLargeFrameLoad = 600e6;
constexpr double kMaxLargeFrameDemand = 0.7;
/// A stream leaves the handler if that is still this full after the writers' sockets have left.
constexpr double kMinStreamOffloadShare = 0.8;
constexpr Duration kStreamOffloadDelay = 2 * kAveragingTime;

using SocketLoad = LoopBalancer::SocketLoad;

void move_load(SocketLoad& socket, size_t loop_index, std::vector<double>& loop_loads) {
  loop_loads[std::exchange(socket.loop_index, loop_index)] -= socket.load;
  loop_loads[loop_index] += socket.load;
}

/// Returns the first loop of the range with room for `load`, or else the least loaded one.
size_t select_loop(const std::vector<double>& loop_loads, size_t first_index, size_t end_index, double load) {
  const auto loops = std::span(loop_loads).subspan(first_index, end_index - first_index);
  auto loop =
      std::ranges::find_if(loops, [&](double loop_load) { return loop_load + load <= kTargetLoopLoad; });
  if (loop == loops.end()) loop = std::ranges::min_element(loops);
  return first_index + (loop - loops.begin());
}

}  // namespace

bool LoopBalancer::record_interval(const HandlerLoad& handler) {
  const double weight = std::min(1.0, to_seconds(handler.duration) / to_seconds(kAveragingTime));
  // One long interval is a preemption, and no evidence of load.
  long_round_share_ =
      std::lerp(long_round_share_, handler.long_round_share,
                handler.long_round_share > long_round_share_ ? std::min(weight, 1.0 / 8) : weight);
  demand_ = std::lerp(demand_, handler.utilization + handler.offloaded_load / kLoadPerCore, weight);
  const bool is_burst = handler.heavy_load >= std::max(kMinPollingLoad, kMinBurstFactor * heavy_load_);
  load_ = std::lerp(load_, handler.load, weight);
  heavy_load_ = std::lerp(heavy_load_, handler.heavy_load, weight);
  const auto update_hold = [&](Duration& remaining_time, bool is_renewed) {
    remaining_time = is_renewed ? kHoldTime : std::max(remaining_time - handler.duration, Duration{});
    if (!handler.may_poll) remaining_time = {};
  };
  burst_count_ = std::clamp(
      burst_count_ + (is_burst && !was_burst_ ? 1 : 0) - kMinBurstsPerSecond * to_seconds(handler.duration),
      0.0, kMinBurstCount + 1);
  was_burst_ = is_burst;
  const bool has_frequent_bursts = burst_count_ >= kMinBurstCount;
  update_hold(remaining_polling_time_, heavy_load_ >= kMinPollingLoad || has_frequent_bursts);
  // Without polling, the hand-offs between the bursts would cost more than the bursts gain.
  update_hold(remaining_burst_time_, has_frequent_bursts);
  const bool has_load = load_ >= kMinOffloadLoad;
  const bool has_long_rounds = long_round_share_ >= kMinLongRoundShare;
  // The utilization of a paced handler does not show whether it could take the sockets back.
  const bool has_heavy_log = heavy_load_ >= kMinPacedOffloadLoad && (has_long_rounds || is_offloading_);
  remaining_paced_time_ = has_heavy_log ? kHoldTime : remaining_paced_time_ - handler.duration;
  is_paced_ = handler.is_paced;
  if (!is_paced_ || remaining_paced_time_ < Duration{}) remaining_paced_time_ = {};
  const bool has_kept_stream =
      heavy_load_ >= kMinSocketLoad && remaining_stream_time_ == Duration{} && load_ < kMaxStreamReturnLoad;
  const bool could_return = demand_ < (has_kept_stream ? kMaxStreamReturnUtilization : kMaxReturnUtilization);
  const bool needs_relief = is_paced_ ? remaining_paced_time_ > Duration{}
                                      : has_load && (has_long_rounds || (is_offloading_ && !could_return));
  const bool was_offloading = is_offloading_;
  const bool has_large_frames = record_large_frames(handler);
  polls_for_large_frames_ = has_large_frames && handler.may_poll;
  is_offloading_ = first_background_index_ > 1 && !has_large_frames &&
                   (handler.is_saturated || needs_relief || remaining_burst_time_ > Duration{});
  update_stream_offloading(handler);
  return is_offloading_ && !was_offloading;
}

bool LoopBalancer::record_large_frames(const HandlerLoad& handler) {
  const double weight = std::min(1.0, to_seconds(handler.duration) / to_seconds(kLargeFrameAveragingTime));
  lasting_load_ = std::lerp(lasting_load_, handler.load, weight);
  lasting_demand_ = std::lerp(lasting_demand_, demand_, weight);
  large_frame_load_ = std::lerp(large_frame_load_, handler.large_frame_load, weight);
  return !handler.is_paced && large_frame_load_ >= std::max(kMinLargeFrameLoad, 0.75 * lasting_load_) &&
         std::max(lasting_load_, load_ / 2) < kMaxLargeFrameLoad && lasting_demand_ < kMaxLargeFrameDemand;
}

void LoopBalancer::update_stream_offloading(const HandlerLoad& handler) {
  // Each commit passes the stream twice, so it would wait twice behind the rounds of many writers' sockets.
  offloading_time_ = is_offloading_ ? offloading_time_ + handler.duration : Duration{};
  const bool needs_relief =
      is_paced_ || heavy_load_ >= kMinPollingLoad || remaining_burst_time_ > Duration{} ||
      (offloading_time_ >= kStreamOffloadDelay && long_round_share_ >= kMinStreamOffloadShare);
  remaining_stream_time_ = needs_relief ? kHoldTime : remaining_stream_time_ - handler.duration;
  if (!is_offloading_ || remaining_stream_time_ < Duration{}) remaining_stream_time_ = {};
}

Duration LoopBalancer::get_poll_duration() const {
  if (polls_for_large_frames_) return kLargeFramePollDuration;
  return remaining_polling_time_ > Duration{} ? kHeavyPollDuration : Duration{};
}

void LoopBalancer::place_sockets(std::span<SocketLoad> sockets, std::vector<double> loop_loads) const {
  std::ranges::sort(sockets, std::greater(), &SocketLoad::load);
  for (SocketLoad& socket : sockets) {
    const size_t index = socket.loop_index;
    // A shared socket can be heavy for a moment, and then carries the commits of light logs again.
    const bool has_become_light =
        is_paced_ && !socket.is_dedicated_to_writers && socket.load < kMinSocketLoad / 2;
    // The backlog of a failover would occupy a paced handler before any measurement shows it.
    const bool awaits_backlog = is_paced_ && socket.is_bulk && first_background_index_ > 1;
    const bool may_leave = socket.is_stream ? remaining_stream_time_ > Duration{} : is_offloading_;
    if (socket.home_index == 0 && !awaits_backlog && (!may_leave || has_become_light)) {
      move_load(socket, 0, loop_loads);
    } else if (index == 0) {
      if (awaits_backlog || socket.is_dedicated_to_writers || socket.load >= kMinSocketLoad)
        move_load(socket, select_loop(loop_loads, 1, first_background_index_, socket.load), loop_loads);
    } else if (loop_loads[index] > kTargetLoopLoad && socket.load >= kMinSocketLoad / 16) {
      const size_t target = index < first_background_index_
                                ? select_loop(loop_loads, 1, first_background_index_, socket.load)
                                : select_loop(loop_loads, first_background_index_, loop_count_, socket.load);
      // The margin keeps the noise of the measurements from moving sockets back and forth.
      if (loop_loads[target] + socket.load < 0.75 * loop_loads[index]) move_load(socket, target, loop_loads);
    }
  }
}

}  // namespace rwal
