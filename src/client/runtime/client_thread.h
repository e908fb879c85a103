#pragma once

#include <future>
#include <memory>

#include "client/core/client_loop.h"
#include "net/transport.h"
#include "platform/adaptive_mutex.h"
#include "rwal/client.h"

namespace rwal {

/// Returns `now + timeout` without overflow. A negative `timeout` counts as zero.
TimePoint make_deadline(Timeout timeout, TimePoint now = TimePoint::clock::now());

/// Aborts if an outcome callback calls it, because a wait would deadlock there.
void assert_blocking_allowed();
bool is_on_network_thread();
/// For a callback on a network thread. Runs `task` on that thread after the other callbacks that are due.
void run_after_callbacks(std::function<void()> task);

/// Calls `start` with a completion callback, and returns the value that the callback receives.
template <typename Value, typename Start>
Value wait_for_completion(const Start& start) {
  assert_blocking_allowed();
  const auto promise = std::make_shared<std::promise<Value>>();
  std::future<Value> future = promise->get_future();
  start([promise](Value value) { promise->set_value(std::move(value)); });
  return future.get();
}

/// Runs one `ClientLoop` over real sockets. Thread-safe.
class ClientThread {
 public:
  /// Requires that its logs are destroyed.
  ~ClientThread();

  static Result<std::unique_ptr<ClientThread>> start(const ClientOptions& options, const ClientHello& hello);

  /// Runs `task` on the thread, inside a group of events. Tasks run in order.
  void post_task(std::function<void(ClientLoop&)> task);
  /// Like `post_task`, but returns after `task` has run.
  void run_task(const std::function<void(ClientLoop&)>& task);
  /// Posts `start(loop, complete)` and returns the value that `complete` receives.
  template <typename Value, typename Start>
  Value run_operation(const Start& start) {
    return wait_for_completion<Value>([&](const auto& complete) {
      post_task([start, complete](ClientLoop& loop) { start(loop, complete); });
    });
  }

  /// See `Client::send_commits`.
  void send_commits() noexcept;
  [[nodiscard]] Duration get_send_interval() const { return loop_->get_coalescer().get_last_interval(); }

 private:
  ClientThread() = default;

  void handle_events(EventGroup& group);
  void begin_events();
  void finish_events();
  void request_wakeup();

  bool can_caller_send_ = false;
  std::unique_ptr<Transport> transport_;

  // Used only on the network thread.
  std::unique_ptr<ClientLoop> loop_;
  TimePoint now_;
};

}  // namespace rwal
