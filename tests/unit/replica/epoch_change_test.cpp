#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class EpochChangeTest : public testing::Test, public NullEnvironment {
 protected:
  void read_record(uint64_t request_id) override { read_id_ = request_id; }
  void swap_record(uint64_t request_id, RecordSwap swap) override {
    record_ = swap.record;
    swap_id_ = request_id;
    expected_record_ = std::move(swap.expected_record);
  }

  /// Lets the node read `record_`, and reserve the next epoch unless it backs off.
  void propose_epoch(const std::optional<EpochPlan>& plan) {
    node_.epoch_change.advance(plan);
    node_.epoch_change.handle_metadata_result(read_id_, MetadataReply{.record = record_});
    node_.epoch_change.advance(plan);
  }

  void SetUp() override {
    node_.log.handle_storage_progress(0, {.free_bytes = 100 * kMiB});
    propose_epoch(std::nullopt);
  }

  ReplicaComponents node_{{.node = "n1"}, {*this, *this, *this, *this}};
  EpochRecord record_{.reserved_epoch = Epoch{1}};
  uint64_t read_id_ = 0;
  uint64_t swap_id_ = 0;
  std::optional<EpochRecord> expected_record_;
};

TEST_F(EpochChangeTest, ReservesAtOnceIfTheLastReservationPrecedesItsStart) {
  propose_epoch(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{2});
}

TEST_F(EpochChangeTest, ReservesNoEpochWithAStandbyInItsOwnRack) {
  for (const std::string& rack : {node_.options.rack, std::string("other")}) {
    const PeerHello hello{
        .sender = {"n2", 1}, .rack = rack, .receiver = "n1", .log_name = node_.options.log_name};
    ASSERT_TRUE(node_.peers.handle_hello(1, hello));
    node_.peers.handle_heartbeat(1, hello, {.role = Role::kSpare, .reachable_nodes = {"n1"}});
    propose_epoch(EpochPlan{.standby = hello.sender});
    EXPECT_EQ(record_.reserved_epoch, rack == "other" ? Epoch{2} : Epoch{1});
  }
}

TEST_F(EpochChangeTest, BacksOffIfAnotherNodesUnfinishedEpochHasFencedIt) {
  record_.reserved_epoch = Epoch{2};
  node_.replicator.handle_fence(1, {Epoch{2}});
  propose_epoch(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{2});

  node_.now += node_.options.failure_timeout;
  propose_epoch(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{3});
}

TEST_F(EpochChangeTest, ReservesAgainstTheCachedRecordAndRepeatsAtOnceIfThatWasOutdated) {
  record_.active = ActiveEpoch{.epoch = Epoch{1}};
  EpochRecord stored = record_;
  node_.record_monitor.handle_check_result(MetadataReply{stored});
  node_.epoch_change.advance(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{2});
  EXPECT_EQ(expected_record_, stored);

  stored.removed_nodes = {"n4"};
  node_.epoch_change.handle_metadata_result(swap_id_, MetadataReply{stored});
  node_.epoch_change.advance(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{2});
  EXPECT_EQ(record_.removed_nodes, stored.removed_nodes);
  EXPECT_EQ(expected_record_, std::nullopt);
}

TEST_F(EpochChangeTest, BacksOffIfTheSwapOfTheCachedRecordFindsAnotherReservation) {
  record_.active = ActiveEpoch{.epoch = Epoch{1}};
  node_.record_monitor.handle_check_result(MetadataReply{record_});
  node_.epoch_change.advance(EpochPlan{});
  node_.epoch_change.handle_metadata_result(swap_id_, MetadataReply{record_});
  node_.epoch_change.advance(EpochPlan{});
  EXPECT_EQ(record_.reserved_epoch, Epoch{2});
  EXPECT_FALSE(node_.epoch_change.is_candidate());
}

}  // namespace
}  // namespace rwal
