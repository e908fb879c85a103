#include <gtest/gtest.h>

#include "replica/replica.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A running node whose two batches are damaged, and whose only peer is n2.
class RepairerTest : public testing::Test, public NullEnvironment {
 protected:
  void send_with_priority(ConnectionId /*connection*/, const Message& message,
                          SendPriority /*priority*/) override {
    if (const auto* fetch = std::get_if<FetchBatches>(&message)) fetched_index_ = fetch->first_batch_index;
  }

  void SetUp() override {
    const LogPosition end = second_batch_.get_end();
    node_.start(now_, {.damaged_range = DamagedRange{{}, end}}, std::nullopt);
    node_.handle_metadata_result(1, MetadataReply{});
    node_.handle_message(kInboundConnection, PeerHello{.sender = {"n2"}, .address = "n2", .receiver = "n1"});
  }

  /// Returns the `first_batch_index` of the next request.
  std::optional<BatchIndex> run_ticks_until_fetch() {
    for (const TimePoint deadline = now_ + 10s; !fetched_index_ && now_ < deadline;) {
      node_.begin_events(now_ += 50ms);
      node_.handle_message(kInboundConnection, Heartbeat{.reachable_nodes = {"n1"}});
      node_.handle_tick();
      node_.finish_events();
    }
    return std::exchange(fetched_index_, std::nullopt);
  }

  static constexpr ConnectionId kOutboundConnection = 1;
  static constexpr ConnectionId kInboundConnection = 2;
  Batch first_batch_ = create_batch({}, "first");
  Batch second_batch_ = create_batch(first_batch_.get_end(), "second");
  TimePoint now_{1h};
  std::optional<BatchIndex> fetched_index_;
  Replica node_{{.node = "n1", .nodes = {{"n1", "n1"}, {"n2", "n2"}}}, {*this, *this, *this, *this}};
};

TEST_F(RepairerTest, RestartsAfterAcceptingUncommittedTailOfPeer) {
  ASSERT_EQ(run_ticks_until_fetch(), BatchIndex{1});
  node_.handle_message(kOutboundConnection, FetchedBatches{{create_batch({}, "uncommitted")}});
  node_.handle_repair_result({});
  ASSERT_EQ(run_ticks_until_fetch(), BatchIndex{2});
  node_.handle_message(kOutboundConnection, FetchedBatches{{second_batch_}});
  EXPECT_EQ(run_ticks_until_fetch(), BatchIndex{1});
}

TEST_F(RepairerTest, IgnoresSecondReplyToRepeatedFetchAndExtendsItsTimeout) {
  ASSERT_EQ(run_ticks_until_fetch(), BatchIndex{1});
  const TimePoint first_fetch_time = now_;
  ASSERT_EQ(run_ticks_until_fetch(), BatchIndex{1});
  const Duration first_timeout = now_ - first_fetch_time;
  node_.handle_message(kOutboundConnection, FetchedBatches{{first_batch_}});
  node_.handle_repair_result({});
  ASSERT_EQ(run_ticks_until_fetch(), BatchIndex{2});
  const TimePoint fetch_time = now_;
  node_.handle_message(kOutboundConnection, FetchedBatches{{first_batch_}});
  EXPECT_EQ(run_ticks_until_fetch(), BatchIndex{2});
  EXPECT_GT(now_ - fetch_time, first_timeout * 3 / 2);
}

}  // namespace
}  // namespace rwal
