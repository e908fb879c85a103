#include "net/socket_set.h"

#include <sys/socket.h>

#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

/// Two streams whose sockets have a backlog. The test runs the rounds itself.
class BackloggedSocketsTest : public testing::Test {
 protected:
  static constexpr size_t kFrameCount = 40;

  void SetUp() override {
    std::string bytes(kConnectionPreamble);
    for (uint64_t number = 0; number < kFrameCount; ++number)
      bytes += encode_frame(make_payload(number, 4000));
    for (const ConnectionId id : {1, 2}) {
      std::array<int, 2> descriptors{};
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
      senders_.emplace_back(descriptors[1]);
      ASSERT_EQ(send(descriptors[1], bytes.data(), bytes.size(), 0), std::ssize(bytes));
      const auto socket =
          std::make_shared<Socket>(Socket{{id, ConnectionKind::kPeer, ""}, FileDescriptor(descriptors[0])});
      socket->purpose = ConnectionPurpose::kStream;
      sockets_.add_established_socket(socket);
      ready_.push_back({id, /*is_readable=*/true, /*is_writable=*/false});
    }
  }

  int64_t count_frames(ConnectionId id) {
    return std::ranges::count(sockets_.get_events(), id, &NetworkEvent::connection);
  }

  EventLoop loop_{Duration{}};
  const TransportOptions options_;
  SocketSet sockets_{loop_, options_, {}, {}};
  std::vector<FileDescriptor> senders_;
  std::vector<EventLoop::ReadyDescriptor> ready_;
};

TEST_F(BackloggedSocketsTest, ShareBudgetOfTurnEqually) {
  sockets_.read_turn(ready_, InputClass::kBatches);
  EXPECT_LT(count_frames(1), kFrameCount);
  EXPECT_NEAR(count_frames(1), count_frames(2), 1);
}

}  // namespace
}  // namespace rwal
