#include <gtest/gtest.h>

#include "replica/failover/failover_policy.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// n1 is the primary of a catalog log, and its standby n2 does not acknowledge the last batch.
class CongestionTest : public testing::Test, public NullEnvironment {
 protected:
  CongestionTest() {
    membership_.active = ActiveEpoch{.primary = membership_.self, .standbys = {{"n2", 1}}};
    health_.network.is_overloaded = true;
  }

  bool is_host_responsive(ConnectionId /*connection*/, Duration /*duration*/) override {
    return is_socket_working_;
  }

  /// Returns true if the primary plans to replace its standby within 10 s.
  bool run_until_replaced() {
    const DiskHealth disk{.is_responsive = true};
    for (const TimePoint end_time = now_ + 10s; now_ < end_time; now_ += 50ms) {
      for (const auto& [node, role] : {std::pair("n2", Role::kStandby), std::pair("n3", Role::kSpare)}) {
        DiskHealth peer_disk = disk;
        if (role == Role::kStandby) peer_disk.flush_latency = standby_flush_latency_;
        peers_.handle_heartbeat(
            1, {.sender = {node, 1}, .rack = node},
            {.role = role, .disk = peer_disk, .is_synchronized = true, .reachable_nodes = {"n1"}});
      }
      const Heartbeat state{.role = Role::kPrimary,
                            .active = membership_.active,
                            .log = {.end = {.batch_index = BatchIndex{1}}},
                            .disk = disk};
      policy_.evaluate({{membership_.self, "n1", state}, peers_, state_});
      if (policy_.get_plan()) return true;
    }
    return false;
  }

  [[nodiscard]] Duration compute_allowance() const {
    return compute_stream_allowance(peers_.get_peers().at("n2"), 160ms);
  }

  const ReplicaOptions options_{
      .node = "n1", .rack = "n1", .nodes = {{"n1"}, {"n2"}, {"n3"}}, .shares_connections = true};
  TimePoint now_;
  bool is_socket_working_ = true;
  Duration standby_flush_latency_{};
  Membership membership_{options_.get_self()};
  LogState state_;
  NodeHealth health_{options_, now_};
  PeerTable peers_{options_, now_, membership_, *this, *this, state_, {}, &health_};
  FailoverPolicy policy_{options_, now_, membership_, *this};
};

TEST_F(CongestionTest, OverloadedNodeKeepsItsStandbyAndItsStream) {
  EXPECT_FALSE(run_until_replaced());
  EXPECT_EQ(compute_allowance(), 150ms);
  EXPECT_TRUE(health_.congestion_time);
}

TEST_F(CongestionTest, OverloadDoesNotExcuseAFailedSocket) {
  is_socket_working_ = false;
  EXPECT_TRUE(run_until_replaced());
  EXPECT_EQ(compute_allowance(), 0ms);
}

TEST_F(CongestionTest, SlowDiskMustLastLongerWhileMostNodesAreDelayed) {
  // A slow disk does not count just after a start.
  ASSERT_FALSE(run_until_replaced());
  const TimePoint start_time = now_;
  standby_flush_latency_ = 20ms;
  health_.common_delay = 100ms;
  EXPECT_TRUE(run_until_replaced());
  EXPECT_EQ(now_ - start_time, 5s);
}

TEST_F(CongestionTest, NodeWithoutOverloadReplacesItsStandby) {
  health_.network.is_overloaded = false;
  EXPECT_TRUE(run_until_replaced());
}

}  // namespace
}  // namespace rwal
