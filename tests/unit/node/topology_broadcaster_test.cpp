#include "node/service/topology_broadcaster.h"

#include <gtest/gtest.h>

#include "unit/node/null_environment.h"

namespace rwal {
namespace {

class TopologyBroadcasterTest : public testing::Test, public NullEnvironment {
 protected:
  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    const auto& topology = std::get<Topology>(message);
    for (const std::string& name : topology.lagging_consumers) sent_bytes_ += name.size();
    if (topology == topology_) informed_watchers_.insert(connection);
  }

  Topology topology_;
  uint64_t sent_bytes_ = 0;
  std::set<ConnectionId> informed_watchers_;
  TopologyBroadcaster broadcaster_{*this};
};

TEST_F(TopologyBroadcasterTest, DeliversLongConsumerListToAllWatchersAtBoundedRate) {
  for (int index = 0; index < 1024; ++index)
    topology_.lagging_consumers.push_back(fmt::format("{:256}", index));
  for (int tick = 0; tick < 50; ++tick) {
    for (int checkpoint = 0; tick < 5 && checkpoint < 20; ++checkpoint) {
      topology_.lagging_consumers.erase(topology_.lagging_consumers.begin());
      broadcaster_.publish_topology(topology_);
    }
    for (ConnectionId watcher = 1; watcher <= 100; ++watcher) broadcaster_.add_watcher(watcher, {});
    broadcaster_.handle_tick();
    ASSERT_LT(std::exchange(sent_bytes_, 0), 2 * kMiB);
  }
  EXPECT_EQ(informed_watchers_.size(), 100);
}

}  // namespace
}  // namespace rwal
