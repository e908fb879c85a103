#include "replica/replication/follower.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// The node is a spare of epoch 1.
class FollowerTest : public testing::Test {
 protected:
  static constexpr ConnectionId kPrimaryConnection = 11;
  static constexpr ConnectionId kStandbyConnection = 12;
  static constexpr uint64_t kStreamId = 1;

  FollowerTest() {
    while (batches_.size() < 4) batches_.push_back(create_batch(batches_.back().get_end(), "record"));
    replicator_.start_at_fence(Epoch{1});
  }

  void start_stream() {
    replicator_.handle_start_stream(kPrimaryConnection, primary_,
                                    {Epoch{1}, kStreamId, {{Epoch{1}, BatchIndex{1}}}});
  }
  void start_relay(Epoch epoch = Epoch{1}) {
    replicator_.handle_start_relay(kStandbyConnection, standby_, {epoch, kStreamId});
  }
  /// Delivers the batches from `first_index` through `last_index`, as committed.
  void deliver_batches(ConnectionId connection, const Member& sender, int first_index, int last_index) {
    replicator_.handle_batches(
        connection, sender,
        {.stream_id = kStreamId,
         .commit_batch_index = batches_[last_index - 1].get_index(),
         .batches = {batches_.begin() + first_index - 1, batches_.begin() + last_index}});
  }
  [[nodiscard]] uint64_t get_committed_index() const {
    return node_.log.get_committed_end().batch_index.value;
  }

  const Member primary_{"n1", 1};
  const Member standby_{"n2", 1};
  NullEnvironment environment_;
  ReplicaComponents node_{{.node = "n3"}, {environment_, environment_, environment_, environment_}};
  Replicator& replicator_ = node_.replicator;
  std::vector<Batch> batches_ = create_sample_log();
};

TEST_F(FollowerTest, AcceptsARelayOnlyWhileItFollowsThePrimaryOfThatEpoch) {
  start_relay();
  deliver_batches(kStandbyConnection, standby_, 1, 1);
  start_stream();
  start_relay(Epoch{2});
  deliver_batches(kStandbyConnection, standby_, 1, 1);
  EXPECT_EQ(node_.log.get_end(), LogPosition{});
  start_relay();
  deliver_batches(kStandbyConnection, standby_, 1, 1);
  EXPECT_EQ(get_committed_index(), 1);
  replicator_.raise_fence(Epoch{2});
  deliver_batches(kStandbyConnection, standby_, 2, 2);
  EXPECT_EQ(node_.log.get_end(), batches_.front().get_end());
}

TEST_F(FollowerTest, SkipsTheBatchesThatTheOtherStreamDelivered) {
  start_stream();
  start_relay();
  deliver_batches(kPrimaryConnection, primary_, 1, 2);
  deliver_batches(kStandbyConnection, standby_, 1, 3);
  deliver_batches(kPrimaryConnection, primary_, 3, 4);
  EXPECT_TRUE(replicator_.is_running());
  EXPECT_EQ(get_committed_index(), 4);
}

TEST_F(FollowerTest, OrdersTheBatchesOfParallelConnections) {
  constexpr ConnectionId kParallelConnection = 13;
  start_stream();
  replicator_.handle_batches(kParallelConnection, primary_, {.stream_id = kStreamId});
  deliver_batches(kParallelConnection, primary_, 3, 4);
  deliver_batches(kPrimaryConnection, primary_, 1, 1);
  EXPECT_EQ(get_committed_index(), 1);
  deliver_batches(kPrimaryConnection, primary_, 2, 2);
  EXPECT_EQ(get_committed_index(), 4);
}

TEST_F(FollowerTest, IgnoresTheStreamIdOfAnotherProcess) {
  start_stream();
  deliver_batches(kPrimaryConnection, {primary_.node, primary_.incarnation + 2}, 1, 1);
  EXPECT_EQ(node_.log.get_end(), LogPosition{});
}

}  // namespace
}  // namespace rwal
