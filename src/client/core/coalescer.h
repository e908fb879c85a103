#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "platform/adaptive_mutex.h"

namespace rwal {

struct CoalescerOptions {
  Duration min_interval{};
  Duration max_interval = std::chrono::milliseconds(2);  ///< Unless `min_interval` is longer.
  int thread_count = 1;  ///< Of the client. Each thread has its part of the busy sockets.
  /// Makes the core's owner run a group of events. Called on the submitting thread.
  std::function<void()> wake_owner = [] {};
};

/// Decides when the commits that application threads have buffered pass to the network thread: at once while
/// it is idle, and otherwise at intervals, so that one frame carries many and no submitter has to wake it.
///
/// The sources of a shared socket form a *lane*. While many lanes are busy, each has its own interval, and a
/// group of events dispatches only a few. Neither commits nor confirmations then wait for all other sockets.
class Coalescer {
 public:
  /// The lane of the sources that use no shared socket.
  static constexpr size_t kDefaultLaneIndex = 0;
  /// Up to this many busy lanes are dispatched together.
  static constexpr int kMaxJointLaneCount = 4;

  class Source {
   public:
    virtual ~Source() = default;
    /// Precedes `dispatch_submissions` by that of a few other sources.
    virtual void prefetch_state() const {}
    virtual void dispatch_submissions() = 0;
    /// Applies from the next `request_dispatch` on.
    void set_lane_index(size_t index) { lane_index_.store(index, std::memory_order_relaxed); }

   private:
    friend class Coalescer;
    std::atomic<size_t> lane_index_ = kDefaultLaneIndex;
  };

  explicit Coalescer(CoalescerOptions options) : options_(std::move(options)) {}

  /// Returns the index of the lane for the shared socket to `address`.
  size_t select_lane(const std::string& address);
  /// Thread-safe.
  void request_dispatch(Source& source);
  /// Thread-safe. Ends the current interval if a buffered commit with `timeout` could expire within it.
  void limit_delay(Duration timeout);
  /// Thread-safe. Reports the end of a burst of submissions. Returns true if the caller should have the owner
  /// call `dispatch_for_caller`. Otherwise the commits pass at the end of the current interval.
  bool end_burst(TimePoint now);
  /// Thread-safe. Makes the owner dispatch at the end of the current interval, also after
  /// `dispatch_for_caller`.
  void cancel_postponement();
  void cancel_dispatch(Source& source);
  void dispatch_if_due(TimePoint now);
  /// Also postpones the owner's own dispatch, which the next burst will probably make unnecessary.
  void dispatch_for_caller(TimePoint now);
  /// `latency` runs from the sending of a commit to its confirmation.
  void record_confirmation(Duration latency, uint32_t connections_per_thread);
  /// Likewise for a channel on a shared socket, which keeps its own `period_index` for this call. The
  /// interval follows the median channel, so that one slow log does not delay the others.
  void record_channel_confirmation(Duration latency, uint64_t& period_index);

  /// Thread-safe. Returns the interval that followed the last dispatch.
  [[nodiscard]] Duration get_last_interval() const { return last_interval_.load(std::memory_order_relaxed); }
  /// Thread-safe. Returns how many shared sockets of the client were recently busy, if there were several.
  [[nodiscard]] int get_busy_socket_count() const {
    return last_socket_count_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] TimePoint get_deadline(TimePoint now) const {
    return is_active_ ? std::max(now, get_due_time()) : TimePoint::max();
  }

 private:
  struct Lane {
    std::vector<Source*> sources;
    TimePoint dispatch_time;
    uint64_t window_index = 0;  ///< Of the last window in which it was busy.
  };

  [[nodiscard]] Duration get_interval() const {
    return std::max({options_.min_interval, interval_, socket_interval_, channel_interval_});
  }
  [[nodiscard]] TimePoint get_due_time() const;
  void update_shared_intervals(TimePoint now);
  /// Moves the sources of the due lanes, or of all, to `dispatched_sources_`, and sets the next dispatch.
  void take_sources(TimePoint now, bool takes_all_lanes);
  void dispatch_sources(TimePoint now, bool takes_all_lanes);

  const CoalescerOptions options_;
  Duration interval_{};
  Duration socket_interval_{};  ///< For the shared sockets that were busy in the previous window.
  TimePoint window_start_time_;
  uint64_t window_index_ = 1;
  int busy_socket_count_ = 0;    ///< In the current window.
  Duration channel_interval_{};  ///< For the median latency of the previous period.
  TimePoint period_start_time_;
  uint64_t period_index_ = 1;
  std::vector<Duration> channel_latencies_;  ///< The first one of each channel in the current period.
  std::atomic<Duration> last_interval_ = options_.min_interval;
  std::atomic<int> last_socket_count_ = 0;
  std::atomic<TimePoint> dispatch_time_;
  std::atomic<bool> is_postponed_ = false;
  std::atomic<bool> is_urgent_ = false;
  std::vector<Source*> dispatched_sources_;
  std::map<std::string, size_t> lane_indexes_;  ///< By address.
  size_t next_lane_index_ = 0;                  ///< The first one that the next dispatch considers.

  alignas(64) AdaptiveMutex mutex_;
  std::vector<Lane> lanes_ = std::vector<Lane>(1);  ///< Guarded by `mutex_`.
  std::atomic<bool> is_active_ =
      false;  ///< The owner will dispatch without a wake-up. Written under `mutex_`.
};

}  // namespace rwal
