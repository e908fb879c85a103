#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "channel/channel_frame.h"

namespace rwal {

/// Estimates the handler's time for `event`, as a number of bytes.
inline uint64_t estimate_work_bytes(const NetworkEvent& event) { return 4 * kKiB + event.frame_bytes; }

/// The rounds that one loop has forwarded and the handler has not taken. Thread-safe.
class ForwardingWindow {
 public:
  void add_round(uint64_t work_bytes) {
    ++round_count_;
    work_bytes_ += work_bytes;
  }
  void remove_round(uint64_t work_bytes) {
    --round_count_;
    work_bytes_ -= work_bytes;
  }
  /// The loop stops reading while this is true. The rounds alone would throttle a heavy socket, whose reads
  /// are small while the handler's rounds are long.
  [[nodiscard]] bool is_full() const {
    return round_count_ >= kMaxRoundCount && work_bytes_ >= kMaxWorkBytes;
  }

 private:
  static constexpr int kMaxRoundCount = 16;
  static constexpr uint64_t kMaxWorkBytes = 4 * kMiB;

  std::atomic<int> round_count_ = 0;
  std::atomic<uint64_t> work_bytes_ = 0;
};

/// The events of one round of another loop.
struct ForwardedRound {
  ForwardingWindow* window = nullptr;  ///< It counts this round.
  uint64_t work_bytes = 0;
  std::vector<NetworkEvent> events;
};

/// The events for which no commit waits, in order. Feeds arrive in bursts that are worth milliseconds, so the
/// handler takes them in *slices* between its other rounds. See journal/paced-rounds.md.
class BackgroundEventQueue {
 public:
  static constexpr uint64_t kMinSliceBytes = 64 * kKiB;
  /// More is no burst of feeds, but a backlog that would soon stop a loop's reads.
  static constexpr uint64_t kMaxBurstBytes = 2 * kMiB;

  void add_round(ForwardedRound round) {
    work_bytes_ += round.work_bytes;
    rounds_.push_back(std::move(round));
  }
  [[nodiscard]] bool empty() const { return rounds_.empty(); }

  /// Appends a slice to `events`. It grows with the backlog, so that a saturated handler keeps up.
  void take_slice(std::vector<NetworkEvent>& events) {
    const uint64_t excess_bytes = subtract_saturating(work_bytes_, kMaxBurstBytes);
    take_events(std::max({kMinSliceBytes, work_bytes_ / 16, excess_bytes / 2}), events);
  }
  void take_all(std::vector<NetworkEvent>& events) { take_events(work_bytes_, events); }

 private:
  void take_events(uint64_t min_work_bytes, std::vector<NetworkEvent>& events) {
    for (const uint64_t end_bytes = subtract_saturating(work_bytes_, min_work_bytes);
         work_bytes_ > end_bytes;) {
      ForwardedRound& round = rounds_.front();
      work_bytes_ -= estimate_work_bytes(events.emplace_back(std::move(round.events[event_index_++])));
      if (event_index_ < round.events.size()) continue;
      round.window->remove_round(round.work_bytes);
      rounds_.pop_front();
      event_index_ = 0;
    }
  }

  std::deque<ForwardedRound> rounds_;
  size_t event_index_ = 0;  ///< In the first round.
  uint64_t work_bytes_ = 0;
};

}  // namespace rwal
