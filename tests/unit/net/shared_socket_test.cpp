#include <poll.h>
#include <sys/socket.h>

#include <filesystem>
#include <map>
#include <set>

#include "net/socket.h"
#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

/// The parameter selects the kind of loop that serves the server's sockets.
class SharedSocketTest : public testing::TestWithParam<ConnectionPurpose> {
 protected:
  std::optional<TestEndpoint> server_{TransportOptions{.socket_loop_count = 2, .background_loop_count = 2}};
  TestEndpoint client_;

  void echo_light_and_heavy_channels();
};

void SharedSocketTest::echo_light_and_heavy_channels() {
  constexpr uint64_t kChannelCount = 50;
  constexpr uint64_t kMessageCount = 40;
  std::map<ConnectionId, uint64_t> echo_counts;
  std::set<std::string> addresses;
  for (uint64_t index = 0; index < kChannelCount; ++index) {
    echo_counts[client_.open_channel(*server_, ClientHello{}, GetParam())];
    addresses.insert(server_->take_message<ClientHello>().sender.address);
  }
  EXPECT_EQ(addresses.size(), 1);
  const auto make_message = [](ConnectionId channel, uint64_t number) {
    return make_payload(number, channel % 25 == 0 ? 300 * kKiB : 100);
  };
  for (uint64_t number = 0; number < kMessageCount; ++number) {
    client_.run_task([&] {
      for (const auto& [channel, count] : echo_counts)
        client_.get_transport().send(channel, make_message(channel, number));
    });
    for (uint64_t index = 0; index < kChannelCount; ++index) {
      const NetworkEvent event = server_->take_event();
      server_->send_message(event.connection, event.message.value());
    }
  }
  for (uint64_t index = 0; index < kChannelCount * kMessageCount; ++index) {
    const NetworkEvent event = client_.take_event();
    ASSERT_TRUE(std::get<InstallSnapshot>(event.message.value()).state.view() ==
                make_message(event.connection, echo_counts.at(event.connection)++).state.view());
  }
  server_.reset();
  for (uint64_t index = 0; index < kChannelCount; ++index)
    EXPECT_EQ(echo_counts.erase(client_.take_event().connection), 1);
}

TEST_P(SharedSocketTest, EchoesEachChannelInOrderBesideHeavyOnes) { echo_light_and_heavy_channels(); }

TEST_P(SharedSocketTest, PacedHandlerEchoesEachChannelInOrder) {
  server_->run_task([&] { server_->get_transport().set_active_log_count(100); });
  echo_light_and_heavy_channels();
}

TEST_P(SharedSocketTest, RejectsSocketHelloAfterFirstMessage) {
  const ConnectionId connection = client_.connect_and_send(*server_, ClientHello{.purpose = GetParam()});
  const ConnectionId accepted = server_->take_event().connection;
  client_.send_message(connection, SocketHello{});
  expect_error(client_.take_error(), ErrorCode::kProtocolViolation, "socket_role=0");
  EXPECT_EQ(server_->take_event().connection, accepted);
}

INSTANTIATE_TEST_SUITE_P(EachKindOfLoop, SharedSocketTest,
                         testing::Values(ConnectionPurpose::kControl, ConnectionPurpose::kCommits,
                                         ConnectionPurpose::kReads));

size_t count_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
    std::error_code error;
    return entry.is_socket(error);
  });
}

TEST(BusyConnectionTest, GetsBulkSocketAndKeepsOrderInBothDirections) {
  TestEndpoint server({.socket_loop_count = 2, .handler_connection_count = 64, .background_loop_count = 1});
  TestEndpoint client(
      {.socket_loop_count = 2, .handler_connection_count = 64, .min_bulk_connection_load = 0});
  const ConnectionId connection =
      client.connect_and_send(server, ClientHello{.purpose = ConnectionPurpose::kCommits});
  const ConnectionId accepted = server.take_event().connection;
  const size_t socket_count = count_sockets();
  uint64_t number = 0;
  for (int remaining_count = 20; remaining_count > 0; number += 2) {
    ASSERT_LT(number, 100'000);
    if (count_sockets() > socket_count) --remaining_count;
    client.send_message(connection, make_payload(number, 300 * kKiB));
    client.send_message(connection, make_payload(number + 1, 10));
    for (const uint64_t expected_number : {number, number + 1}) {
      const NetworkEvent event = server.take_event();
      ASSERT_EQ(event.connection, accepted);
      server.send_message(accepted, event.message.value());
      ASSERT_EQ(client.take_message<InstallSnapshot>().stream_id, expected_number);
    }
  }
  client.run_task([&] { client.get_transport().close(connection); });
  const NetworkEvent event = server.take_event();
  EXPECT_EQ(event.connection, accepted);
  EXPECT_FALSE(event.message);
}

TEST(BusyConnectionTest, KeepsItsFramesPlainForProtocol2) {
  const ListeningSocket listener = open_listener("127.0.0.1:0").value();
  TestEndpoint client(
      {.socket_loop_count = 2, .handler_connection_count = 64, .min_bulk_connection_load = 0});
  const Message hello = ClientHello{.purpose = ConnectionPurpose::kCommits};
  const ConnectionId connection = client.run_task([&] {
    const ConnectionId id = client.get_transport().connect(fmt::format("127.0.0.1:{}", listener.port));
    client.get_transport().send(id, hello);
    return id;
  });
  const auto wait_for_input = [](const FileDescriptor& descriptor) {
    pollfd request{.fd = descriptor.get(), .events = POLLIN};
    return poll(&request, 1, 60'000) == 1;
  };
  ASSERT_TRUE(wait_for_input(listener.descriptor));
  const FileDescriptor accepted = accept_socket(listener.descriptor).value().descriptor;
  const std::string answer = std::string("RWAL\x02\0\x02\0", 8) + encode_frame(Fence{});
  ASSERT_EQ(send(accepted.get(), answer.data(), answer.size(), 0), std::ssize(answer));
  client.take_message<Fence>();

  std::string expected = std::string(kConnectionPreamble) + encode_frame(hello);
  for (uint64_t number = 0; number < 100; ++number) {
    client.send_message(connection, make_payload(number, 100));
    expected += encode_frame(make_payload(number, 100));
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  std::string received(expected.size(), '\0');
  for (size_t size = 0; size < received.size();) {
    ASSERT_TRUE(wait_for_input(accepted));
    const ssize_t byte_count = recv(accepted.get(), received.data() + size, received.size() - size, 0);
    ASSERT_GT(byte_count, 0);
    size += byte_count;
  }
  EXPECT_TRUE(received == expected);
}

}  // namespace
}  // namespace rwal
