#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "replica/failover/peer_table.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// The peers of n1, whose configuration has n1 and n2. Only the log knows n3.
class PeerAddressTest : public testing::Test, public NullEnvironment {
 protected:
  ConnectionId connect(const std::string& address) override {
    dialed_addresses_.insert(address);
    return ++last_connection_;
  }

  void start_epoch(Epoch epoch, const AddressMap& addresses) {
    state_.history.push_back({.epoch = epoch, .start = {.addresses = addresses}});
    state_.end.epoch = epoch;
  }

  void activate_epoch(Epoch epoch) {
    membership_.active = ActiveEpoch{.epoch = epoch, .primary = options_.get_self()};
    peers_.handle_tick();
  }

  void apply_record(const std::string& node, const std::string& address) {
    state_.nodes[node] = {.node = node, .address = address};
    peers_.handle_tick();
  }

  Result<void> send_hello(const std::string& node, const std::string& address) {
    return peers_.handle_hello(++last_connection_,
                               {.sender = {node, 1}, .address = address, .receiver = "n1"});
  }

  const ReplicaOptions options_{.node = "n1", .nodes = {{"n1", "a:1"}, {"n2", "b:1"}}};
  TimePoint now_{std::chrono::hours(1)};
  Membership membership_{options_.get_self()};
  LogState state_;
  PeerTable peers_{options_, now_, membership_, *this, *this, state_};
  std::set<std::string> dialed_addresses_;
  ConnectionId last_connection_ = 0;
};

TEST_F(PeerAddressTest, CopyNeitherDialsNorListsARecordedNodeOfTheOriginal) {
  start_epoch(Epoch{1}, {{"n1", "original:1"}, {"n2", "original:2"}, {"n3", "original:3"}});
  apply_record("n3", "original:3");
  start_epoch(Epoch{2}, {{"n1", "a:1"}, {"n2", "b:1"}});
  activate_epoch(Epoch{2});
  peers_.handle_tick();
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1"));
  EXPECT_EQ(peers_.list_addresses(), options_.nodes);
}

TEST_F(PeerAddressTest, RestartedNodeDialsARecordedNodeOfItsLastEpoch) {
  start_epoch(Epoch{1}, {{"n1", "a:1"}, {"n2", "b:1"}, {"n3", "c:1"}});
  apply_record("n3", "c:1");
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1", "c:1"));
}

TEST_F(PeerAddressTest, RestartedNodeFollowsAMoveThatEtcdConfirms) {
  start_epoch(Epoch{1}, {{"n1", "a:1"}, {"n2", "b:1"}, {"n3", "c:1"}});
  apply_record("n3", "c:1");
  peers_.set_etcd_addresses({.assigned_addresses = {{"n3", "new:1"}, {"n4", "original:4"}}});
  apply_record("n3", "new:1");
  apply_record("n4", "original:4");
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1", "c:1", "new:1"));
}

TEST_F(PeerAddressTest, DialsARecordedNodeFromWhichAPeerReceivesHeartbeats) {
  start_epoch(Epoch{1}, {{"n1", "a:1"}, {"n2", "b:1"}});
  apply_record("n3", "c:1");
  activate_epoch(Epoch{1});
  peers_.handle_heartbeat(100, {.sender = {"n2", 1}, .address = "b:1"}, {.reachable_nodes = {"n1", "n3"}});
  peers_.handle_tick();
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1", "c:1"));
}

TEST_F(PeerAddressTest, OnlyARecordAfterTheReplayReplacesAnAddress) {
  activate_epoch(Epoch{2});
  start_epoch(Epoch{1}, {});
  apply_record("n2", "old:1");
  start_epoch(Epoch{2}, {{"n1", "a:1"}, {"n2", "b:1"}});
  peers_.handle_tick();
  peers_.handle_tick();
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1"));

  apply_record("n2", "new:1");
  apply_record("n3", "c:1");
  EXPECT_THAT(dialed_addresses_, testing::ElementsAre("b:1", "c:1", "new:1"));
}

TEST_F(PeerAddressTest, RejectsASilentPeersNameAtAnotherAddressUntilEtcdOrTheLogAssignsIt) {
  EXPECT_FALSE(send_hello("n2", "copy:1"));
  EXPECT_EQ(peers_.list_addresses(), options_.nodes);
  peers_.set_etcd_addresses({.assigned_addresses = {{"n2", "assigned:1"}}});
  EXPECT_TRUE(send_hello("n2", "assigned:1"));
  apply_record("n2", "recorded:1");
  EXPECT_TRUE(send_hello("n2", "recorded:1"));
  EXPECT_TRUE(send_hello("n2", "b:1"));
  EXPECT_TRUE(send_hello("n4", "d:1"));
}

}  // namespace
}  // namespace rwal
