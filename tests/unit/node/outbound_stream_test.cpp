#include "node/replication/outbound_stream.h"

#include <gtest/gtest.h>

#include "node/node_components.h"
#include "unit/node/null_environment.h"

namespace rwal {
namespace {

class OutboundStreamTest : public testing::Test, public NullEnvironment {
 public:
  Duration get_send_idle_time(ConnectionId connection) override {
    return send_times.contains(connection) ? node.now - send_times.at(connection) : Duration::max();
  }

  std::map<ConnectionId, TimePoint> send_times;
  NodeComponents node{{.node = "n1"}, {*this, *this, *this, *this}};
  uint64_t last_stream_id = 0;
  OutboundStream stream = OutboundStream(node.options, node.now, node.network, node.observer, node.retention,
                                         last_stream_id, node.log, node.loader, {.connection = 1});
};

TEST_F(OutboundStreamTest, TimeoutRestartsWhileAnyConnectionSendsABacklog) {
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  stream.handle_joined(2);
  for (const ConnectionId connection : {1, 2}) {
    send_times[connection] = node.now += 3 * node.options.failure_timeout;
    EXPECT_FALSE(stream.check_timeout(/*restarts_timeout=*/false));
  }
  node.now += 3 * node.options.failure_timeout;
  EXPECT_TRUE(stream.check_timeout(/*restarts_timeout=*/false));
}

TEST_F(OutboundStreamTest, TimesOutWithoutAcknowledgmentsEvenIfNothingIsInFlight) {
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  for (int ack_index = 0; ack_index < 4; ++ack_index) {
    ASSERT_TRUE(stream.handle_ack({}));
    node.now += node.options.failure_timeout;
    EXPECT_FALSE(stream.check_timeout(/*restarts_timeout=*/false));
  }
  node.now += 2 * node.options.failure_timeout;
  EXPECT_TRUE(stream.check_timeout(/*restarts_timeout=*/false));
  EXPECT_FALSE(stream.check_timeout(/*restarts_timeout=*/true));
}

}  // namespace
}  // namespace rwal
