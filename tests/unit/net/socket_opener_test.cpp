#include "net/socket_opener.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "net/listener.h"
#include "support/wait_until.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Returns once `attempt_count` sockets with distinct local ports have had an unanswered SYN to `port`.
testing::AssertionResult wait_for_connect_attempts(uint16_t port, size_t attempt_count) {
  const std::string remote_address_and_state = fmt::format(" 0100007F:{:04X} {:02X} ", port, +TCP_SYN_SENT);
  std::set<std::string> local_ports;
  return wait_until([&] {
    std::ifstream socket_table("/proc/net/tcp");
    for (std::string line; std::getline(socket_table, line);) {
      if (const size_t offset = line.find(remote_address_and_state); offset != std::string::npos)
        local_ports.insert(line.substr(offset - 4, 4));
    }
    return local_ports.size() >= attempt_count;
  });
}

TEST(SocketOpenerTest, RepeatsConnectWhileListenBacklogIsFull) {
  asio::io_context context;
  Tcp::acceptor listener(context, {asio::ip::address_v4::loopback(), 0});
  listener.listen(0);  // The backlog holds one connection.
  Tcp::socket queued_client(context);
  queued_client.connect(listener.local_endpoint());
  listener.wait(Tcp::acceptor::wait_read);
  const uint16_t port = listener.local_endpoint().port();

  std::promise<Result<FileDescriptor>> connect_result;
  const auto opener = SocketOpener::create();
  opener->start_setup(1, 1h, [] {});
  opener->connect(1, fmt::format("127.0.0.1:{}", port),
                  [&](Result<FileDescriptor> socket) { connect_result.set_value(std::move(socket)); });
  // The kernel's own retransmissions keep the local port.
  ASSERT_TRUE(wait_for_connect_attempts(port, 3));

  listener.accept();
  auto future = connect_result.get_future();
  ASSERT_EQ(future.wait_for(kTestTimeout), std::future_status::ready);
  ASSERT_EQ(write(future.get().value().get(), "x", 1), 1);
  // No abandoned attempt precedes the established connection.
  char byte = 0;
  listener.accept().receive(asio::buffer(&byte, 1));
  EXPECT_EQ(byte, 'x');
}

TEST(SocketOpenerTest, CancelsTimeoutWhenSetupFinishesBeforeAcceptCallbackReturns) {
  std::promise<void> timer_cancellation;
  const auto opener = SocketOpener::create();
  const uint16_t port = opener->listen("127.0.0.1:0").value();
  opener->start_accepting([&](const Result<SocketOpener::AcceptedSocket>&) {
    // The cancellation destroys the timeout's callback, and with it the last reference to `guard`.
    const std::shared_ptr<void> guard(nullptr, [&](void*) { timer_cancellation.set_value(); });
    opener->start_setup(1, 1h, [guard] {});
    std::jthread([&] { opener->finish_setup(1); }).join();
  });
  asio::io_context context;
  Tcp::socket client(context);
  client.connect({asio::ip::address_v4::loopback(), port});
  EXPECT_EQ(timer_cancellation.get_future().wait_for(kTestTimeout), std::future_status::ready);
}

}  // namespace
}  // namespace rwal
