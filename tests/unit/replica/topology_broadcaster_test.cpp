#include "replica/service/topology_broadcaster.h"

#include <gtest/gtest.h>

#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class TopologyBroadcasterTest : public testing::Test, public NullEnvironment {
 protected:
  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    const auto& topology = std::get<Topology>(message);
    for (const std::string& name : topology.lagging_consumers) sent_bytes_ += name.size();
    name_counts_.push_back(topology.lagging_consumers.size());
    if (topology == topology_) informed_watchers_.insert(connection);
  }

  void publish_consumers(size_t consumer_count) {
    topology_.lagging_consumers.resize(consumer_count, std::string(32, 'c'));
    broadcaster_.publish_topology(topology_);
  }

  Topology topology_;
  std::vector<size_t> name_counts_;  ///< Of each sent message.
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
    for (ConnectionId watcher = 1; watcher <= 100; ++watcher)
      broadcaster_.add_watcher(watcher, {.retains_consumer_list = true}, {});
    broadcaster_.handle_tick();
    ASSERT_LT(std::exchange(sent_bytes_, 0), 2 * kMiB);
  }
  EXPECT_EQ(informed_watchers_.size(), 100);
}

TEST_F(TopologyBroadcasterTest, DeliversChangesOfLongConsumerListToEarlierReleaseAtBoundedRate) {
  for (int index = 0; index < 1024; ++index)
    topology_.lagging_consumers.push_back(fmt::format("{:256}", index));
  broadcaster_.publish_topology(topology_);
  for (ConnectionId watcher = 1; watcher <= 100; ++watcher) broadcaster_.add_watcher(watcher, {}, {});
  sent_bytes_ = 0;
  for (int tick = 0; tick < 50; ++tick) {
    for (int checkpoint = 0; tick < 5 && checkpoint < 20; ++checkpoint) {
      topology_.lagging_consumers.erase(topology_.lagging_consumers.begin());
      informed_watchers_.clear();
      broadcaster_.publish_topology(topology_);
    }
    broadcaster_.handle_tick();
    ASSERT_LT(std::exchange(sent_bytes_, 0), 2 * kMiB);
  }
  EXPECT_EQ(informed_watchers_.size(), 100);
}

TEST_F(TopologyBroadcasterTest, SendsLongConsumerListInFirstAnswerOnly) {
  publish_consumers(100);
  for (int probe = 0; probe < 2; ++probe) broadcaster_.add_watcher(1, {.retains_consumer_list = true}, {});
  EXPECT_EQ(name_counts_, (std::vector<size_t>{100, 0}));
}

TEST_F(TopologyBroadcasterTest, SendsWholeConsumerListInEachMessageToClientOfEarlierRelease) {
  publish_consumers(100);
  for (int probe = 0; probe < 2; ++probe) broadcaster_.add_watcher(1, {}, {});
  topology_.epoch = Epoch{2};
  for (const size_t consumer_count : {99, 98, 97}) publish_consumers(consumer_count);
  broadcaster_.handle_tick();
  EXPECT_EQ(name_counts_, (std::vector<size_t>{100, 100, 99, 97}));
}

}  // namespace
}  // namespace rwal
