#include "node/replication/outbound_stream.h"

#include <gtest/gtest.h>

#include "node/node_components.h"
#include "unit/node/null_environment.h"

namespace rwal {
namespace {

TEST(OutboundStreamTest, TimesOutWithoutAcknowledgmentsEvenIfNothingIsInFlight) {
  NullEnvironment environment;
  NodeComponents node({.node = "n1"}, {environment, environment, environment, environment});
  uint64_t last_stream_id = 0;
  OutboundStream stream(node.options, node.now, node.network, node.observer, node.retention, last_stream_id,
                        node.log, node.loader, {.connection = 1});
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
