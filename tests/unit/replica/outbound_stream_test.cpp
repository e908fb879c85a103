#include "replica/replication/outbound_stream.h"

#include <gtest/gtest.h>

#include <map>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class OutboundStreamTest : public testing::Test, public NullEnvironment {
 public:
  Duration get_send_idle_time(ConnectionId connection) override {
    return send_times.contains(connection) ? node.now - send_times.at(connection) : Duration::max();
  }

  std::map<ConnectionId, TimePoint> send_times;
  ReplicaComponents node{{.node = "n1"}, {*this, *this, *this, *this}};
  uint64_t last_stream_id = 0;
  OutboundStream stream = OutboundStream(node.options, node.now, node.network, node.observer, node.retention,
                                         last_stream_id, node.log, node.loader, {.connection = 1});
};

TEST_F(OutboundStreamTest, TimeoutRestartsWhileAnyConnectionSendsABacklog) {
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  stream.handle_joined(2);
  for (const ConnectionId connection : {1, 2}) {
    send_times[connection] = node.now += 3 * node.options.failure_timeout;
    EXPECT_FALSE(stream.check_timeout());
  }
  node.now += 3 * node.options.failure_timeout;
  EXPECT_TRUE(stream.check_timeout());
}

TEST_F(OutboundStreamTest, TimesOutWithoutAcknowledgmentsEvenIfNothingIsInFlight) {
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  for (int ack_index = 0; ack_index < 4; ++ack_index) {
    ASSERT_TRUE(stream.handle_ack({}));
    node.now += node.options.failure_timeout;
    EXPECT_FALSE(stream.check_timeout());
  }
  node.now += 2 * node.options.failure_timeout;
  EXPECT_TRUE(stream.check_timeout());
  stream.extend_timeout(node.options.failure_timeout);
  EXPECT_FALSE(stream.check_timeout());
}

TEST_F(OutboundStreamTest, AFollowerLagsUntilItHasWhatWasCommittedAtTheStart) {
  for (const Batch& batch : create_sample_log()) node.log.append_batch(batch);
  node.log.commit_through(node.log.get_end().batch_index);
  OutboundStream later_stream(node.options, node.now, node.network, node.observer, node.retention,
                              last_stream_id, node.log, node.loader, {.connection = 2});
  ASSERT_TRUE(later_stream.handle_started({.incarnation = 1, .end = node.log.get_end()}));
  ASSERT_TRUE(
      later_stream.handle_ack({.epoch = Epoch{1}, .durable_end = create_sample_log().front().get_end()}));
  EXPECT_TRUE(later_stream.is_lagging());
  ASSERT_TRUE(later_stream.handle_ack({.epoch = Epoch{1}, .durable_end = node.log.get_end()}));
  EXPECT_FALSE(later_stream.is_lagging());
}

TEST_F(OutboundStreamTest, NeedsAdvanceOnlyForNewsBeyondDurableBatches) {
  const Batch batch = create_sample_log().front();
  node.log.append_batch(batch);
  OutboundStream standby(node.options, node.now, node.network, node.observer, node.retention, last_stream_id,
                         node.log, node.loader, {.connection = 2, .standby_incarnation = 1});
  ASSERT_TRUE(standby.handle_started({.incarnation = 1}));
  StreamAck ack{.epoch = batch.get_header().epoch};
  const auto acknowledge_and_send = [&] {
    EXPECT_TRUE(standby.handle_ack(ack));
    const bool needs_advance = standby.needs_advance();
    standby.send_batches(/*barrier=*/0, /*needs_standby=*/false);
    return needs_advance;
  };
  EXPECT_TRUE(acknowledge_and_send());
  EXPECT_TRUE(acknowledge_and_send()) << "the batch waits for space";
  ack.space.writable_bytes = kMiB;
  EXPECT_TRUE(acknowledge_and_send());
  ack.durable_end = batch.get_end();
  EXPECT_FALSE(acknowledge_and_send());
  ack.barrier = 1;
  EXPECT_TRUE(acknowledge_and_send());
  ack.space.requested_trim = batch.get_end();
  EXPECT_TRUE(acknowledge_and_send());
  EXPECT_FALSE(acknowledge_and_send());
}

TEST_F(OutboundStreamTest, SpareWithoutIncarnationIsNoStandby) {
  ASSERT_TRUE(stream.handle_started({.incarnation = 0}));
  EXPECT_FALSE(stream.is_standby());
}

/// Each message adds one unacknowledged byte to its connection.
struct QueueingNetwork : NullEnvironment {
  void send_with_priority(ConnectionId connection, const Message& /*message*/,
                          SendPriority /*priority*/) override {
    ++unacknowledged_bytes[connection];
  }
  uint64_t get_unacknowledged_bytes(ConnectionId connection) override {
    return unacknowledged_bytes[connection];
  }

  std::map<ConnectionId, uint64_t> unacknowledged_bytes;
};

TEST(RelayStreamTest, SkipsTheBatchesThatThePrimaryHasDelivered) {
  struct RecordingNetwork : NullEnvironment {
    void send_with_priority(ConnectionId /*connection*/, const Message& message,
                            SendPriority /*priority*/) override {
      if (const auto* stream = std::get_if<StreamBatches>(&message)) {
        for (const Batch& batch : stream->batches) sent_indexes.push_back(batch.get_index().value);
      }
    }

    std::vector<uint64_t> sent_indexes;
  } network;
  ReplicaComponents node({.node = "n2"}, {network, network, network, network});
  node.log.append_batch(create_batch({}, "first"));
  const LogPosition spare_end = node.log.get_end();
  node.log.append_batch(create_batch(spare_end, "second"));
  node.log.commit_through(node.log.get_end().batch_index);
  uint64_t last_stream_id = 0;
  OutboundStream stream(node.options, node.now, node.network, node.observer, node.retention, last_stream_id,
                        node.log, node.loader, {.connection = 1, .is_relay = true});
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  ASSERT_TRUE(stream.handle_ack(
      {.epoch = spare_end.epoch, .durable_end = spare_end, .space = {.writable_bytes = kMiB}}));
  stream.send_batches(/*barrier=*/0, /*needs_standby=*/true);
  EXPECT_EQ(network.sent_indexes, std::vector<uint64_t>{2});
}

TEST(ParallelStreamTest, SendsOnTheConnectionWithTheFewestUnacknowledgedBytes) {
  QueueingNetwork network;
  ReplicaComponents node({.node = "n1", .parallel_stream_bytes = 0}, {network, network, network, network});
  uint64_t last_stream_id = 0;
  OutboundStream stream(node.options, node.now, node.network, node.observer, node.retention, last_stream_id,
                        node.log, node.loader, {.connection = 1, .standby_incarnation = 1});
  ASSERT_TRUE(stream.handle_started({.incarnation = 1}));
  node.now += node.options.get_tick_interval();
  ASSERT_TRUE(stream.handle_ack({.echoed_time = Duration{}}));
  ASSERT_TRUE(stream.needs_connections());
  stream.handle_joined(2);
  stream.handle_joined(3);
  network.unacknowledged_bytes = {{1, 100}, {2, 4}, {3, 0}};
  for (uint64_t barrier = 1; barrier <= 10; ++barrier) stream.send_batches(barrier, /*needs_standby=*/false);
  EXPECT_EQ(network.unacknowledged_bytes, (std::map<ConnectionId, uint64_t>{{1, 100}, {2, 7}, {3, 7}}));
}

TEST(ExcessCatchUpTest, UsesExcessSpaceUnlessAHigherBudgetStillAdmitsCommits) {
  for (const auto& [follower_budget, needs_standby] :
       {std::pair(256 * kMiB, false), {512 * kMiB, false}, {256 * kMiB, true}}) {
    QueueingNetwork network;
    ReplicaComponents node({.node = "n1", .log_budget = 512 * kMiB}, {network, network, network, network});
    node.log.append_batch(create_batch({}, "first"));
    const LogPosition follower_end = node.log.get_end();
    node.log.append_batch(create_batch(follower_end, "second"));
    uint64_t last_stream_id = 0;
    OutboundStream stream(node.options, node.now, node.network, node.observer, node.retention, last_stream_id,
                          node.log, node.loader, {.connection = 1, .standby_incarnation = 1});
    ASSERT_TRUE(stream.handle_started({.incarnation = 1, .end = follower_end}));
    ASSERT_TRUE(stream.handle_ack({.epoch = follower_end.epoch,
                                   .durable_end = follower_end,
                                   .space = {.oldest_segment_end = follower_end,
                                             .excess_catch_up_bytes = kMiB,
                                             .log_budget = follower_budget}}));
    network.unacknowledged_bytes.clear();
    stream.send_batches(/*barrier=*/0, needs_standby);
    EXPECT_EQ(network.unacknowledged_bytes[1],
              needs_standby || follower_budget == node.options.log_budget ? 1 : 0);
  }
}

}  // namespace
}  // namespace rwal
