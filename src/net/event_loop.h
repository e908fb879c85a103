#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/error.h"
#include "net/due_event.h"
#include "platform/adaptive_mutex.h"
#include "platform/file_descriptor.h"
#include "platform/poll_policy.h"
#include "platform/thread.h"

namespace rwal {

/// A thread that waits for descriptors, posted tasks and a deadline. journal/event-loop.md compares it with
/// Asio and io_uring.
class EventLoop {
 public:
  /// Bounds the reads of a round, and so the wait of its first event.
  static constexpr size_t kMaxReadyCount = 32;

  struct ReadyDescriptor {
    uint64_t key;
    bool is_readable;  ///< Also after an error.
    bool is_writable;
  };
  /// Runs after the posted tasks of each round. Returns the time by which it must run again.
  using RoundHandler = std::function<TimePoint(std::span<const ReadyDescriptor>)>;

  /// Throws std::system_error without a descriptor.
  explicit EventLoop(Duration poll_duration);
  ~EventLoop() { stop(); }

  /// Throws std::system_error without a thread.
  void start(std::string name, RoundHandler handler, Urgency urgency = Urgency::kHigh);
  /// Finishes the current round and joins the thread. Later tasks never run.
  void stop();
  /// Thread-safe. Tasks run in order.
  void post_task(std::function<void()> task);
  /// Like `post_task`, but it does not wake a loop that waits for the time of `defer_input`.
  void post_input_task(std::function<void()> task);
  /// Runs `task` on the calling thread, in place of a round, if the loop is blocked and no posted task must
  /// run first. `task` returns the time by which the next round must run. Not on the loop's thread.
  bool try_run_task(const std::function<TimePoint()>& task);

  /// Lets a loop without a `poll_duration` poll for `duration` before it blocks. Thread-safe.
  void set_polling(Duration duration) {
    if (!has_poll_duration_) poll_duration_.store(duration, std::memory_order_relaxed);
  }
  /// Only on the loop's thread. Replaces the previous event.
  void expect_event(const DueEvent& event);
  /// Only on the loop's thread. Until `time`, rounds get only urgent descriptors, so other senders wake
  /// nobody. A deadline that has not yet passed waits for `time` too. A round runs at `time` even without
  /// input, so a loop that defers in each round costs no sender a wake-up.
  void defer_input(TimePoint time) { input_time_ = time; }
  [[nodiscard]] bool is_input_deferred() const { return input_time_ != TimePoint{}; }

  /// Returns the total duration of the rounds so far, including their waits for a core. Thread-safe.
  [[nodiscard]] Duration get_busy_time() const { return busy_time_.load(std::memory_order_relaxed); }

  /// The input of an urgent descriptor is never deferred.
  Result<void> add_descriptor(const FileDescriptor& descriptor, uint64_t key, bool is_urgent = false) const;
  void watch_writability(const FileDescriptor& descriptor, uint64_t key, bool is_enabled) const;
  /// Must precede the closing of `descriptor`: epoll keeps reporting a socket that a forked child still
  /// holds.
  void remove_descriptor(const FileDescriptor& descriptor) const;

 private:
  void run_rounds(const RoundHandler& handler);
  /// Returns true if it has polled for `poll_duration`. A poll for a due event must not yield, because
  /// another thread would then keep the core for a whole time slice.
  bool wait_for_work(TimePoint deadline);
  /// Returns false if a round must run before `input_time_`. Clears `deadline` if it has slept until then.
  bool wait_for_input_time(TimePoint& deadline);
  void wait_for_descriptors(const FileDescriptor& epoll, TimePoint deadline);
  void queue_task(std::function<void()> task);
  void run_tasks();

  const FileDescriptor epoll_;
  const FileDescriptor task_epoll_;  ///< Has only `wakeup_event_` and the urgent descriptors.
  const FileDescriptor wakeup_event_;
  const bool has_poll_duration_;
  std::atomic<Duration> poll_duration_;
  /// The thread that causes a due event needs a core, and so does the thread that receives the result.
  const bool has_core_for_polling_ = get_core_count() > 2;
  PollPolicy poll_policy_;
  std::vector<ReadyDescriptor> ready_;
  std::vector<std::function<void()>> running_tasks_;
  bool is_stopped_ = false;

  AdaptiveMutex round_mutex_;               ///< The loop's thread releases it only while it is blocked.
  std::optional<TimePoint> wait_deadline_;  ///< Present while the loop is blocked.

  std::atomic<Duration> busy_time_{};
  TimePoint input_time_;
  DueEvent due_event_;
  bool has_read_early_ = false;
  Duration work_time_{};          ///< Since `due_event_` changed.
  Duration mean_work_time_{};     ///< Between two due events.
  Duration mean_wakeup_delay_{};  ///< From the deadline of a wait to its return.

  alignas(64) AdaptiveMutex mutex_;
  std::vector<std::function<void()>> posted_tasks_;
  std::atomic<bool> has_posted_tasks_ = false;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<bool> is_deferring_input_ = false;
  std::thread thread_;
};

}  // namespace rwal
