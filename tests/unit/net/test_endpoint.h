#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "net/transport.h"

namespace rwal {

/// A transport on loopback whose events a test takes one at a time.
class TestEndpoint {
 public:
  explicit TestEndpoint(TransportOptions options = {})
      : transport_(Transport::create(std::move(options),
                                     [this](EventGroup& group) {
                                       const std::lock_guard lock(mutex_);

                                       while (NetworkEvent* event = group.take_event())
                                         events_.push_back(std::move(*event));
                                       condition_.notify_all();
                                     })
                       .value()),
        port_(transport_->listen("127.0.0.1:0").value()) {
    transport_->start_accepting();
  }

  Transport& get_transport() { return *transport_; }
  [[nodiscard]] uint16_t get_port() const { return port_; }
  [[nodiscard]] std::string get_address() const { return fmt::format("127.0.0.1:{}", port_); }

  /// Runs `function` on the handler's loop, and returns its result.
  auto run_task(const auto& function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto future = task->get_future();
    transport_->post_task([task] { (*task)(); });
    return future.get();
  }

  ConnectionId connect(const std::string& address) {
    return run_task([&] { return transport_->connect(address); });
  }

  ConnectionId connect_and_send(const TestEndpoint& server, const Message& message) {
    return run_task([&] {
      const ConnectionId connection = transport_->connect(server.get_address());
      transport_->send(connection, message);
      return connection;
    });
  }

  ConnectionId open_channel(const TestEndpoint& server, const Message& hello,
                            ConnectionPurpose purpose = ConnectionPurpose::kCommits) {
    return run_task([&] {
      const ConnectionId channel = transport_->open_channel(server.get_address(), purpose);
      transport_->send(channel, hello);
      return channel;
    });
  }

  void send_message(ConnectionId connection, const Message& message,
                    SendPriority priority = SendPriority::kCommitPath) {
    run_task([&] { transport_->send_with_priority(connection, message, priority); });
  }

  NetworkEvent take_event() {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, std::chrono::seconds(60), [&] { return !events_.empty(); })) {
      throw std::runtime_error("no network event within 60 s");
    }
    NetworkEvent event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

  template <typename Type>
  Type take_message() {
    NetworkEvent event = take_event();
    if (!event.message) throw std::runtime_error(event.message.error().message);
    return std::get<Type>(std::move(*event.message));
  }

  /// Returns the reason of the next event, which must be a rejection or a disconnect.
  Error take_error() {
    const NetworkEvent event = take_event();
    return event.message ? std::get<ConnectionRejected>(*event.message).reason : event.message.error();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<NetworkEvent> events_;

  std::unique_ptr<Transport> transport_;
  uint16_t port_;
};

inline void expect_error(const Error& error, ErrorCode code, const std::string& text) {
  EXPECT_EQ(error.code, code) << error.message;
  EXPECT_THAT(error.message, testing::HasSubstr(text));
}

/// Returns a message whose bytes depend on `number` and on their offset.
inline InstallSnapshot make_payload(uint64_t number, size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>((number + index) % 251);
  return {number, SharedBytes(std::move(bytes))};
}

}  // namespace rwal
