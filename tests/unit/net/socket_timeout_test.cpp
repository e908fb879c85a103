#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "net/socket.h"

namespace rwal {
namespace {

TEST(SocketTimeoutTest, BothSidesLimitTheTimeOfUnacknowledgedData) {
  const ListeningSocket listener = open_listener("127.0.0.1:0").value();
  const FileDescriptor outgoing = start_connect("127.0.0.1", std::to_string(listener.port)).value();
  pollfd request{.fd = listener.descriptor.get(), .events = POLLIN};
  ASSERT_EQ(poll(&request, 1, 60'000), 1);
  const AcceptedSocket accepted = accept_socket(listener.descriptor).value();
  for (const int descriptor : {outgoing.get(), accepted.descriptor.get()}) {
    int timeout_ms = 0;
    socklen_t size = sizeof timeout_ms;
    ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, &size), 0);
    EXPECT_EQ(timeout_ms, 25'000);
  }
}

}  // namespace
}  // namespace rwal
