#include "net/network_thread.h"

#include <sys/epoll.h>

#include <boost/asio/post.hpp>

#include "net/connection.h"
#include "net/thread.h"

namespace rwal {
namespace {

constexpr size_t kScratchBytes = 64 * kKiB;
// These limits bound the memory of a group, and the wait of its first event.
constexpr size_t kMaxGroupBytes = 512 * kKiB;
constexpr size_t kMaxGroupSockets = 32;
/// How long a due wakeup waits for further sockets. One read can take milliseconds, for a TLS handshake.
constexpr Duration kMaxWakeupDelay = std::chrono::milliseconds(1);

constexpr Duration kMaxWriteTime = std::chrono::milliseconds(1);
/// Other threads stop reading while this much waits for the handler.
constexpr size_t kMaxInboxEventBytes = 8 * kMiB;
constexpr Duration kFullInboxDelay = std::chrono::microseconds(200);

thread_local const NetworkThread* current_thread = nullptr;

template <typename Item>
void move_items(std::vector<Item>& source, std::vector<Item>& target) {
  if (target.empty()) return target.swap(source);
  std::move(source.begin(), source.end(), std::back_inserter(target));
  source.clear();
}

}  // namespace

NetworkThread::NetworkThread(std::string name, const EventHandler& handler, NetworkThread* handler_thread,
                             Transport& transport, Duration poll_duration)
    : handler_(handler),
      handler_thread_(handler_thread),
      transport_(transport),
      poll_policy_(poll_duration),
      epoll_(context_, epoll_create1(EPOLL_CLOEXEC)),
      plaintext_buffer_(kScratchBytes),
      ciphertext_buffer_(kScratchBytes),
      thread_(start_thread(std::move(name), [this] { run_loop(); })) {}

bool NetworkThread::is_current() const { return current_thread == this; }

void NetworkThread::update_inbox(const auto& update) {
  std::unique_lock lock(inbox_mutex_);
  update();
  has_inbox_items_.store(true, std::memory_order_relaxed);
  if (!std::exchange(is_blocked_, false)) return;
  lock.unlock();
  asio::post(context_, [] {});
}

void NetworkThread::post_task(std::function<void()> task) {
  update_inbox([&] { inbox_.tasks.push_back(std::move(task)); });
}

void NetworkThread::post_write(std::shared_ptr<Connection> connection) {
  update_inbox([&] { inbox_.writes.push_back(std::move(connection)); });
}

void NetworkThread::post_messages(std::vector<AddressedMessage>& messages) {
  update_inbox([&] { move_items(messages, inbox_.messages); });
}

void NetworkThread::stop() {
  if (!thread_.joinable()) return;
  post_task([this] { is_stopped_ = true; });
  thread_.join();
}

bool NetworkThread::drain_operations() {
  context_.restart();
  const bool has_completed_any = context_.poll() > 0;
  events_.clear();
  sockets_.clear();
  inbox_ = {};
  return has_completed_any;
}

void NetworkThread::add_event(std::shared_ptr<Connection> connection, Result<Message> message) {
  events_.push_back({std::move(connection), std::move(message)});
}

void NetworkThread::add_socket(int descriptor, std::shared_ptr<Connection> connection) {
  const ConnectionId id = connection->get_id();
  epoll_event event{.events = EPOLLIN, .data = {.u64 = id}};
  if (epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return post_task([reason = std::generic_category().message(errno), connection] {
      connection->close_socket({ErrorCode::kUnavailable, reason});
    });
  }
  sockets_[id] = std::move(connection);
}

void NetworkThread::deregister_descriptor(int descriptor) {
  epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void NetworkThread::prioritize_socket(ConnectionId id) {
  std::erase_if(peer_ids_, [this](ConnectionId peer_id) { return !sockets_.contains(peer_id); });
  peer_ids_.push_back(id);
}

bool NetworkThread::drain_inbox() {
  if (!has_inbox_items_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(inbox_mutex_);
  std::swap(inbox_, drained_);
  inbox_event_bytes_ = 0;
  has_inbox_items_.store(false, std::memory_order_relaxed);
  lock.unlock();

  move_items(drained_.events, events_);
  for (const auto& [id, message] : drained_.messages) {
    const auto socket = sockets_.find(id);
    if (socket == sockets_.end()) continue;
    socket->second->queue_message(message);
    if (socket->second->try_acquire_output()) drained_.writes.push_back(socket->second);
  }
  const TimePoint deadline = TimePoint::clock::now() + kMaxWriteTime;
  auto write = drained_.writes.begin();
  for (; write != drained_.writes.end() && TimePoint::clock::now() < deadline; ++write)
    (*write)->write_output();
  drained_.writes.erase(drained_.writes.begin(), write);
  if (!drained_.writes.empty()) {
    update_inbox([this] {
      move_items(inbox_.writes, drained_.writes);
      inbox_.writes.swap(drained_.writes);
    });
  }
  // Tasks come last, so a connection's messages precede its closing.
  for (const auto& task : drained_.tasks) {
    if (!is_stopped_) task();
  }
  drained_.messages.clear();
  if (!drained_.tasks.empty()) transport_.flush_output();
  drained_.tasks.clear();
  return true;
}

std::optional<NetworkEvent> NetworkThread::take_event() {
  while (next_event_index_ < events_.size()) {
    auto& [connection, message] = events_[next_event_index_++];
    if (!connection->is_close_requested()) return NetworkEvent{connection->get_id(), std::move(message)};
  }
  return std::nullopt;
}

void NetworkThread::run_loop() {
  current_thread = this;
  const auto work = asio::make_work_guard(context_);
  while (!is_stopped_) {
    if (poll_policy_.should_poll()) {
      context_.poll();
    } else {
      wait_for_work();
    }
    const TimePoint start_time = TimePoint::clock::now();
    bool has_worked = drain_inbox();
    has_worked |= read_ready_sockets();
    has_worked |= deliver_group();
    if (has_worked) {
      transport_.flush_output();
      poll_policy_.record_work(start_time);
    } else if (poll_policy_.should_poll()) {
      poll_policy_.yield_core();
    }
  }
}

void NetworkThread::wait_for_work() {
  poll_policy_.record_block();
  if (!std::exchange(is_waiting_for_input_, true)) {
    epoll_.async_wait(asio::posix::descriptor_base::wait_read,
                      [this](SystemError) { is_waiting_for_input_ = false; });
  }
  if (wakeup_time_ != TimePoint::max() && wakeup_time_ != timer_.expiry()) {
    timer_.expires_at(wakeup_time_);
    timer_.async_wait([](SystemError) {});
  }
  std::unique_lock lock(inbox_mutex_);
  // For a deadline in the past, the timer may have expired already.
  is_blocked_ = !has_inbox_items_ && TimePoint::clock::now() < wakeup_time_;
  if (is_blocked_) {
    lock.unlock();
    context_.run_one();
    lock.lock();
    is_blocked_ = false;
  } else {
    lock.unlock();
    context_.poll();
  }
}

bool NetworkThread::read_ready_sockets() {
  if (handler_thread_ != nullptr && handler_thread_->inbox_event_bytes_ > kMaxInboxEventBytes) {
    std::this_thread::sleep_for(kFullInboxDelay);
    return false;
  }
  std::array<epoll_event, kMaxGroupSockets> events{};
  const int ready_count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  const auto read_socket = [this](ConnectionId id) {
    const auto socket = sockets_.find(id);
    if (socket == sockets_.end()) return;
    // The copy keeps the connection alive if it removes itself.
    group_bytes_ +=
        std::shared_ptr(socket->second)
            ->handle_readable(std::max(kScratchBytes, subtract_saturating(kMaxGroupBytes, group_bytes_)));
  };
  const TimePoint start_time = TimePoint::clock::now();
  for (const epoll_event& event : std::span(events).first(std::max(ready_count, 0))) {
    read_socket(event.data.u64);
    // A node finishes the round first, because a remaining socket may hold a heartbeat.
    if (peer_ids_.empty() && TimePoint::clock::now() - std::max(wakeup_time_, start_time) > kMaxWakeupDelay)
      deliver_group();
  }
  // Heartbeats must not wait for their turn among thousands of ready clients.
  if (ready_count == std::ssize(events)) std::ranges::for_each(peer_ids_, read_socket);
  return ready_count > 0;
}

bool NetworkThread::deliver_group() {
  if (wakeup_time_ <= TimePoint::clock::now()) {
    wakeup_time_ = TimePoint::max();
  } else if (events_.empty()) {
    return false;
  }
  if (handler_thread_ != nullptr) {
    handler_thread_->update_inbox([this] {
      handler_thread_->inbox_event_bytes_ += group_bytes_ + events_.size() * sizeof(Event);
      move_items(events_, handler_thread_->inbox_.events);
    });
  } else {
    handler_(*this);
    events_.clear();
    next_event_index_ = 0;
  }
  group_bytes_ = 0;
  return true;
}

}  // namespace rwal
