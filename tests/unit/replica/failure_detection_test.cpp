#include <gtest/gtest.h>

#include <set>

#include "replica/replica.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A running node whose only peer is n2. Each test starts between two ticks.
class FailureDetectionTest : public testing::Test, public NullEnvironment {
 protected:
  void send_with_priority(ConnectionId /*connection*/, const Message& message,
                          SendPriority priority) override {
    if (std::holds_alternative<FetchedBatches>(message)) fetch_reply_priority_ = priority;
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) sent_heartbeat_ = *heartbeat;
  }

  void close(ConnectionId connection) override { closed_connections_.insert(connection); }

  void SetUp() override {
    node_.start(kStartTime, {}, std::nullopt);
    node_.begin_events(kStartTime + 7ms);
    node_.handle_metadata_result(1, MetadataReply{});
  }

  void receive_first_heartbeat() {
    node_.handle_message(kInboundConnection, PeerHello{.sender = {"n2"}, .address = "n2", .receiver = "n1"});
    node_.handle_message(kInboundConnection, Heartbeat{});
  }

  /// Returns the time since the start at which a heartbeat first satisfies `condition`.
  Duration run_ticks_until(const auto& condition) {
    Duration elapsed = 53ms;
    for (; elapsed < 1s; elapsed += node_.get_tick_delay()) {
      node_.begin_events(kStartTime + elapsed);
      node_.handle_tick();
      node_.finish_events();
      if (condition(sent_heartbeat_)) break;
    }
    return elapsed;
  }

  static constexpr TimePoint kStartTime{1h};
  static constexpr ConnectionId kInboundConnection = 2;
  std::set<ConnectionId> closed_connections_;
  Heartbeat sent_heartbeat_;
  std::optional<SendPriority> fetch_reply_priority_;
  Replica node_{{.node = "n1", .nodes = {{"n1", "n1"}, {"n2", "n2"}}}, {*this, *this, *this, *this}};
};

TEST_F(FailureDetectionTest, ReportsSilentPeerExactlyAtFailureTimeout) {
  receive_first_heartbeat();
  EXPECT_EQ(run_ticks_until([](const Heartbeat& heartbeat) { return heartbeat.reachable_nodes.empty(); }),
            257ms);
  EXPECT_EQ(node_.get_tick_delay(), 50ms);
}

TEST_F(FailureDetectionTest, ClosesConnectionThatCouldDeliverStaleHeartbeats) {
  receive_first_heartbeat();
  run_ticks_until([](const Heartbeat& heartbeat) { return heartbeat.reachable_nodes.empty(); });
  EXPECT_TRUE(closed_connections_.contains(kInboundConnection));
}

TEST_F(FailureDetectionTest, ReportsStalledProbeExactlyAtFailureTimeout) {
  EXPECT_EQ(run_ticks_until([](const Heartbeat& heartbeat) { return heartbeat.disk.is_stalled; }), 250ms);
  EXPECT_EQ(node_.get_tick_delay(), 50ms);
}

TEST_F(FailureDetectionTest, DoesNotCountTheDelayOfItsLoopAsFlushLatency) {
  for (Duration elapsed = 100ms; elapsed < 2s; elapsed += 200ms) {
    node_.begin_events(kStartTime + elapsed);
    node_.handle_tick();  // Submits a probe.
    node_.finish_events();
    node_.begin_events(kStartTime + elapsed + 40ms);
    node_.handle_storage_progress(1, {}, /*flush_duration=*/1ms);
    node_.finish_events();
  }
  EXPECT_NEAR(to_seconds(sent_heartbeat_.disk.flush_latency), 0.001, 0.0001);
}

TEST_F(FailureDetectionTest, RepairDoesNotMoveHeartbeatConnectionToBackground) {
  receive_first_heartbeat();
  node_.handle_message(kInboundConnection, FetchBatches{BatchIndex{1}});
  node_.finish_events();
  EXPECT_EQ(fetch_reply_priority_, SendPriority::kCommitPath);
}

}  // namespace
}  // namespace rwal
