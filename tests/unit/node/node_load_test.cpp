#include "replica/log/node_load.h"

#include <gtest/gtest.h>

#include <set>

namespace rwal {
namespace {

TEST(NodeLoadTest, ManyReplicasSharePhasesInGroupsOfEight) {
  constexpr Duration kPeriod = std::chrono::milliseconds(500);
  for (const auto& [replica_count, phase_count] : {std::pair(10, 500U), {200, 25U}, {2000, 250U}}) {
    NodeLoad load;
    load.set_replica_count(replica_count);
    std::set<Duration> phases;
    for (Duration phase{}; phase < kPeriod; phase += std::chrono::milliseconds(1))
      phases.insert(load.align_phase(phase, kPeriod));
    EXPECT_EQ(phases.size(), phase_count);
  }
}

TEST(NodeLoadTest, SymptomAlertsTheOtherReplicasBrieflyUnlessThereAreThousands) {
  const TimePoint now{std::chrono::seconds(100)};
  for (const int64_t replica_count : {250, 2500}) {
    NodeLoad load;
    load.set_replica_count(replica_count);
    load.record_symptom(now);
    EXPECT_EQ(load.has_recent_symptom(now + std::chrono::seconds(1)), replica_count == 250);
    EXPECT_FALSE(load.has_recent_symptom(now + std::chrono::seconds(3)));
  }
}

TEST(NodeLoadTest, FeedIntervalGrowsWithTheActiveReplicasUpToALimit) {
  for (const auto& [count, expected_ms] : {std::pair(31, 0), {100, 13}, {250, 64}, {2500, 150}}) {
    NodeLoad load;
    const TimePoint now{std::chrono::seconds(100)};
    std::vector<TimePoint> period_ends(count);
    for (TimePoint& period_end : period_ends) load.record_event(now, period_end);
    load.record_event(now + std::chrono::milliseconds(50), period_ends.front());
    EXPECT_EQ(load.get_feed_interval() / std::chrono::milliseconds(1), expected_ms) << "count=" << count;
  }
}

}  // namespace
}  // namespace rwal
