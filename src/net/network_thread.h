#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <span>
#include <thread>
#include <unordered_map>
#include <vector>

#include "net/adaptive_mutex.h"
#include "net/poll_policy.h"
#include "net/transport.h"

namespace rwal {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using SystemError = boost::system::error_code;

class Connection;

/// An event loop. In each round it reads all its ready sockets, passes their events on as one group, and
/// writes the resulting output.
class NetworkThread final : private EventGroup {
 public:
  struct AddressedMessage {
    ConnectionId connection;
    Message message;
  };

  /// Calls `handler` itself if `handler_thread` is null, and otherwise passes its events to that thread.
  NetworkThread(std::string name, const EventHandler& handler, NetworkThread* handler_thread,
                Transport& transport, Duration poll_duration);
  ~NetworkThread() override { stop(); }

  Executor get_executor() { return context_.get_executor(); }
  [[nodiscard]] bool is_current() const;
  void post_task(std::function<void()> task);
  /// The caller must be the connection's active writer.
  void post_write(std::shared_ptr<Connection> connection);
  /// Moves from `messages`, which are for sockets of this thread.
  void post_messages(std::vector<AddressedMessage>& messages);
  /// Must precede the closing of `descriptor`: epoll keeps reporting a socket that a forked child still
  /// holds.
  void deregister_descriptor(int descriptor);
  void stop();
  /// After `stop`: completes cancelled operations, and returns false if there were none.
  bool drain_operations();

  // The remaining methods are called on this thread.

  void request_wakeup(TimePoint deadline) { wakeup_time_ = std::min(wakeup_time_, deadline); }
  std::span<char> get_plaintext_buffer() { return plaintext_buffer_; }
  std::span<char> get_ciphertext_buffer() { return ciphertext_buffer_; }
  void add_event(std::shared_ptr<Connection> connection, Result<Message> message);
  /// Calls `Connection::handle_readable` whenever `descriptor` is readable.
  void add_socket(int descriptor, std::shared_ptr<Connection> connection);
  void remove_socket(ConnectionId id) { sockets_.erase(id); }

  /// Makes every round read this socket, which is a peer's.
  void prioritize_socket(ConnectionId id);

 private:
  struct Event {
    std::shared_ptr<Connection> connection;
    Result<Message> message;
  };
  struct Inbox {
    std::vector<Event> events;
    std::vector<AddressedMessage> messages;
    std::vector<std::shared_ptr<Connection>> writes;
    std::vector<std::function<void()>> tasks;
  };

  void update_inbox(const auto& update);
  std::optional<NetworkEvent> take_event() override;
  void run_loop();
  void wait_for_work();
  // The steps of a round. Each returns false if it had nothing to do.
  bool drain_inbox();
  bool read_ready_sockets();
  bool deliver_group();

  const EventHandler& handler_;
  NetworkThread* const handler_thread_;
  Transport& transport_;
  PollPolicy poll_policy_;
  asio::io_context context_{1};

  /// Watches all sockets for input. An Asio wait for each socket would cost a system call for each read.
  asio::posix::basic_stream_descriptor<Executor> epoll_;
  std::unordered_map<ConnectionId, std::shared_ptr<Connection>> sockets_;
  std::vector<ConnectionId> peer_ids_;
  bool is_waiting_for_input_ = false;

  asio::steady_timer timer_{context_};
  TimePoint wakeup_time_ = TimePoint::max();

  std::vector<char> plaintext_buffer_;
  std::vector<char> ciphertext_buffer_;
  std::vector<Event> events_;
  size_t next_event_index_ = 0;
  size_t group_bytes_ = 0;
  Inbox drained_;
  bool is_stopped_ = false;

  alignas(64) AdaptiveMutex inbox_mutex_;
  Inbox inbox_;
  bool is_blocked_ = false;
  std::atomic<bool> has_inbox_items_ = false;
  std::atomic<size_t> inbox_event_bytes_ = 0;

  std::thread thread_;
};

}  // namespace rwal
