#include "net/network_thread.h"

#include <sys/timerfd.h>

#include <boost/asio/post.hpp>

#include "net/connection.h"
#include "net/thread.h"

namespace rwal {
namespace {

constexpr size_t kScratchBytes = 64 * kKiB;
// These limits bound the memory of a group, and the wait of its first event.
constexpr size_t kMaxGroupBytes = 512 * kKiB;
constexpr size_t kMaxGroupOperations = 64;
/// Writes and TLS handshakes are long operations that add no input bytes.
constexpr Duration kMaxGroupDuration = std::chrono::milliseconds(1);

}  // namespace

NetworkThread::NetworkThread(std::string name, const EventHandler& handler, Transport& transport)
    : handler_(handler),
      transport_(transport),
      timer_(context_, timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      plaintext_buffer_(kScratchBytes),
      ciphertext_buffer_(kScratchBytes),
      thread_(start_thread(std::move(name), [this] { run_loop(); })) {}

void NetworkThread::post_task(std::function<void()> task) {
  asio::post(context_, [this, task = std::move(task)] {
    if (is_stopped_) return;
    task();
    transport_.flush_output();
  });
}

void NetworkThread::request_wakeup(TimePoint deadline) {
  const std::lock_guard lock(timer_mutex_);
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  // A zero value would disarm the timer.
  const int64_t nanoseconds = std::max<int64_t>(1, Duration(deadline.time_since_epoch()).count());
  const itimerspec setting{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  timerfd_settime(timer_.native_handle(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void NetworkThread::stop() {
  if (!thread_.joinable()) return;
  asio::post(context_, [this] { is_stopped_ = true; });
  thread_.join();
}

bool NetworkThread::drain_operations() {
  const bool has_completed_any = context_.poll() > 0;
  events_.clear();
  read_connections_.clear();
  return has_completed_any;
}

void NetworkThread::add_event(std::shared_ptr<Connection> connection, Result<Message> message) {
  events_.emplace_back(std::move(connection), std::move(message));
}

void NetworkThread::finish_read(std::shared_ptr<Connection> connection, size_t byte_count) {
  read_connections_.push_back(std::move(connection));
  group_bytes_ += byte_count;
}

std::optional<NetworkEvent> NetworkThread::take_event() {
  while (next_event_index_ < events_.size()) {
    auto& [connection, message] = events_[next_event_index_++];
    if (!connection->is_close_requested()) return NetworkEvent{connection->get_id(), std::move(message)};
  }
  return std::nullopt;
}

void NetworkThread::run_loop() {
  wait_for_timer();
  while (!is_stopped_) {
    size_t operation_count = context_.run_one();
    const TimePoint deadline = TimePoint::clock::now() + kMaxGroupDuration;
    while (operation_count < kMaxGroupOperations && group_bytes_ < kMaxGroupBytes &&
           TimePoint::clock::now() < deadline && context_.poll_one() > 0) {
      ++operation_count;
    }
    deliver_group();
  }
}

void NetworkThread::deliver_group() {
  const bool is_handler_due = std::exchange(is_wakeup_due_, false) || !events_.empty();
  if (is_handler_due) handler_(*this);
  if (is_handler_due || !read_connections_.empty()) transport_.flush_output();
  events_.clear();
  next_event_index_ = 0;
  // Waiting for a socket costs a system call, so it follows the output.
  for (const auto& connection : read_connections_) connection->resume_input();
  read_connections_.clear();
  group_bytes_ = 0;
}

void NetworkThread::wait_for_timer() {
  timer_.async_wait(asio::posix::descriptor_base::wait_read, [this](SystemError) {
    const std::lock_guard lock(timer_mutex_);
    uint64_t expiration_count = 0;
    if (read(timer_.native_handle(), &expiration_count, sizeof expiration_count) > 0) {
      timer_deadline_ = TimePoint::max();
      is_wakeup_due_ = true;
    }
    wait_for_timer();
  });
}

}  // namespace rwal
