#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "net/transport.h"

namespace rwal {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using SystemError = boost::system::error_code;

class Connection;

/// An event loop. It reads all its ready sockets, calls the handler once with their events, and writes the
/// handler's output.
class NetworkThread final : private EventGroup {
 public:
  NetworkThread(std::string name, const EventHandler& handler, Transport& transport);
  ~NetworkThread() override { stop(); }

  Executor get_executor() { return context_.get_executor(); }
  void post_task(std::function<void()> task);
  void request_wakeup(TimePoint deadline);
  void stop();
  /// After `stop`: completes cancelled operations, and returns false if there were none.
  bool drain_operations();

  // The remaining methods are for connections, on this thread.

  std::span<char> get_plaintext_buffer() { return plaintext_buffer_; }
  std::span<char> get_ciphertext_buffer() { return ciphertext_buffer_; }
  void add_event(std::shared_ptr<Connection> connection, Result<Message> message);
  /// Calls `Connection::resume_input` after the group has been handled.
  void finish_read(std::shared_ptr<Connection> connection, size_t byte_count);

 private:
  std::optional<NetworkEvent> take_event() override;
  void run_loop();
  void deliver_group();
  void wait_for_timer();

  const EventHandler& handler_;
  Transport& transport_;
  asio::io_context context_{1};

  /// A timerfd. Unlike with an Asio timer, another thread can advance its deadline without waking this one.
  asio::posix::basic_stream_descriptor<Executor> timer_;
  std::mutex timer_mutex_;
  TimePoint timer_deadline_ = TimePoint::max();

  std::vector<char> plaintext_buffer_;
  std::vector<char> ciphertext_buffer_;
  std::vector<std::pair<std::shared_ptr<Connection>, Result<Message>>> events_;
  size_t next_event_index_ = 0;
  std::vector<std::shared_ptr<Connection>> read_connections_;
  size_t group_bytes_ = 0;
  bool is_wakeup_due_ = false;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace rwal
