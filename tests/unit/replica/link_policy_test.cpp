#include <gtest/gtest.h>

#include "replica/failover/loss_window.h"
#include "replica/failover/slowness.h"
#include "replica/failover/symptom_backoff.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(SymptomBackoffTest, AllowsAtMostThreeChangesForSlowLinksInAnyTenMinutes) {
  const ReplicaOptions options;
  const std::array symptoms{Symptom{.kind = SymptomKind::kSlowLink, .remedy = NodePair{}}};
  // Each congestion lasts for half of its period.
  for (Duration period = 2s; period < 60min; period += period < 30min ? 7s : 97s) {
    TimePoint now;
    SymptomBackoff backoff(options, now);
    ActiveEpoch active{.primary = {"n1"}, .standbys = {{"n2"}}};
    std::vector<TimePoint> change_times;
    for (; now < TimePoint(2h); now += 500ms) {
      const bool is_congested = now.time_since_epoch() % period < period / 2;
      backoff.record_symptoms(active, std::span(symptoms).first(is_congested ? 1 : 0));
      if (!is_congested || !backoff.is_due(symptoms[0])) continue;
      std::swap(active.primary, active.standbys[0]);
      change_times.push_back(now);
    }
    ASSERT_GE(change_times.size(), 4);
    for (size_t index = 3; index < change_times.size(); ++index)
      ASSERT_GT(change_times[index] - change_times[index - 3], 10min);
  }
}

/// Each of `lost_totals` is the loss counter of the link to the standby after 100 more segments.
bool is_standby_slower(std::initializer_list<uint32_t> lost_totals) {
  LossWindow window;
  uint32_t sent_count = UINT32_MAX - 150;
  for (const uint32_t lost_count : lost_totals)
    window.record_totals(1, {{1, {sent_count += 100, lost_count}}});
  NodeView primary;
  primary.state.network.links["standby"].loss = window.get_loss();
  const NodeView standby{.member = {"standby"}};
  const NodeView spare{.member = {"spare"}};
  return has_slower_link({&primary, &standby}, {&primary, &spare});
}

TEST(PacketLossTest, CountsOnlyIfItLasts) {
  EXPECT_TRUE(is_standby_slower({0, 3, 6, 9, 12, 15}));
  EXPECT_FALSE(is_standby_slower({0, 50, 90, 90, 90, 90}));
}

TEST(PacketLossTest, IgnoresRetransmissionsThatTurnOutToBeNeedless) {
  EXPECT_FALSE(is_standby_slower({0, 20, 0, 20, 0, 20, 0, 20, 0, 20}));
}

/// The values are from separate machines, on whose links a burst of batches queues or is partly lost.
class SlownessTest : public testing::Test {
 protected:
  SlownessTest() {
    primary_.state.network.links["standby"] = create_link(200ms, 400ms);
    spare_link_ = create_link({}, 88ms);
    relay_link_ = create_link(10ms, 15ms);
  }

  static LinkHealth create_link(Duration stream_delay, Duration peak_stream_delay) {
    return {.round_trip = 5ms, .stream_delay = stream_delay, .peak_stream_delay = peak_stream_delay};
  }
  [[nodiscard]] std::string_view find_suspect() const {
    if (has_slower_link({&primary_, &standby_}, {&primary_, &spare_})) return "standby";
    return has_slower_link({&primary_, &standby_}, {&standby_, &spare_}) ? "primary" : "";
  }

  NodeView primary_{.member = {"primary"}};
  NodeView standby_{.member = {"standby"}};
  NodeView spare_{.member = {"spare"}};
  LinkHealth& spare_link_ = primary_.state.network.links["spare"];
  LinkHealth& relay_link_ = standby_.state.network.links["spare"];
};

TEST_F(SlownessTest, SelectsThePrimaryOnlyIfABurstToTheSpareDrainsSlowly) {
  EXPECT_EQ(find_suspect(), "standby");
  spare_link_.peak_stream_delay = 150ms;
  EXPECT_EQ(find_suspect(), "primary");
}

TEST_F(SlownessTest, SlowRelaySelectsTheStandbyUnlessTheThirdLinkStaysSlow) {
  relay_link_.peak_stream_delay = 318ms;
  spare_link_.peak_stream_delay = 152ms;
  spare_link_.loss = {0.06, 100ms};
  EXPECT_EQ(find_suspect(), "standby");
  EXPECT_FALSE(is_primary_link_full(primary_, standby_, spare_));
  spare_link_.stream_delay = spare_link_.peak_stream_delay = 200ms;
  EXPECT_NE(find_suspect(), "standby");
}

TEST_F(SlownessTest, QueueOfAnOverloadedMemberIsNoEvidenceButItsRoundTripIs) {
  for (NodeView* member : {&primary_, &standby_}) {
    member->state.network.is_overloaded = true;
    EXPECT_EQ(find_suspect(), "");
    member->state.network.is_overloaded = false;
  }
  primary_.state.network.is_overloaded = true;
  primary_.state.network.links["standby"].round_trip = 40ms;
  EXPECT_NE(find_suspect(), "");
}

TEST_F(SlownessTest, LateTicksExplainOnlyTheRoundTripThatAllLinksOfANodeHave) {
  primary_.state.network.links["standby"].round_trip = 40ms;
  for (const Duration min_round_trip : {1ms, 20ms}) {
    for (NodeView* member : {&primary_, &standby_}) {
      member->state.network.is_overloaded = true;
      member->state.network.scheduling_delay = 10ms;
      member->state.network.min_round_trip = min_round_trip;
    }
    EXPECT_EQ(find_suspect().empty(), min_round_trip == 20ms);
  }
}

}  // namespace
}  // namespace rwal
