#include "net/handshake_queue.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

std::vector<ConnectionId> pop_all_connections(HandshakeQueue& queue) {
  std::vector<ConnectionId> ids;
  while (const auto id = queue.pop_connection()) ids.push_back(*id);
  return ids;
}

TEST(HandshakeQueueTest, ServesStartedHandshakesFirstAndThenEachHostInTurn) {
  HandshakeQueue queue;
  for (const ConnectionId id : {1, 2, 3, 4}) queue.push_new(id, "a");
  queue.push_new(5, "b");
  queue.push_started(6);
  queue.push_started(7);
  for (const ConnectionId id : {2, 7, 8}) queue.remove_connection(id);
  EXPECT_THAT(pop_all_connections(queue), testing::ElementsAre(6, 1, 5, 3, 4));
}

TEST(HandshakeQueueTest, PreferredHostsShareEverySecondTurn) {
  HandshakeQueue queue;
  ConnectionId id = 0;
  for (const char* host : {"a", "b", "c", "engine", "engine", "peer"}) queue.push_new(++id, host);
  queue.set_preferred_hosts({"engine", "idle", "peer"});
  EXPECT_THAT(pop_all_connections(queue), testing::ElementsAre(4, 1, 6, 2, 5, 3));
}

}  // namespace
}  // namespace rwal
