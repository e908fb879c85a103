#include "node/failure_detector.h"

#include <gmock/gmock.h>

#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A node with commits and three peers, whose heartbeats announce an interval of 10 ms.
class FailureDetectorTest : public testing::Test, public NullEnvironment {
 protected:
  FailureDetectorTest() {
    for (const char* node : {"n2", "n3", "n4"}) {
      health_.peers[node].session_id = 1;
      health_.peers[node].heartbeat.interval = 10ms;
    }
    run_for(20s, {});
  }

  /// Each millisecond, completes a flush unless one is stalled, and receives from all but `silent_nodes`.
  void run_for(Duration duration, const std::vector<std::string>& silent_nodes) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1ms;
      for (auto& [node, peer] : health_.peers) {
        if (std::ranges::count(silent_nodes, node) > 0) continue;
        peer.receive_time = now_;
        peer.heartbeat.send_time = now_.time_since_epoch();
      }
      if (!health_.disk.find_flush_due_time()) {
        health_.disk.record_submission(FlushGroup::kVolume, 0, /*has_commits=*/true);
        health_.disk.record_completions(FlushGroup::kVolume, 1, 0);
      }
      detector_.update_timeouts(replica_count_);
      detector_.evaluate();
    }
  }

  /// Returns the time until n2 is suspected, or `failure_timeout`.
  Duration measure_detection(const std::vector<std::string>& silent_nodes = {"n2"}) {
    const TimePoint start_time = now_;
    while (!health_.peers["n2"].is_suspected && now_ - start_time < 250ms) run_for(1ms, silent_nodes);
    return now_ - start_time;
  }

  Duration measure_stall_detection(uint64_t byte_count) {
    const TimePoint start_time = now_;
    health_.disk.record_submission(FlushGroup::kVolume, byte_count, /*has_commits=*/true);
    while (!health_.disk.is_stalled()) run_for(1ms, {});
    return now_ - start_time;
  }

  void add_witness() { health_.peers["n3"].heartbeat.silent_nodes = {"n2"}; }

  const ReplicaOptions options_{.node = "n1"};
  TimePoint now_{1h};
  size_t replica_count_ = 1;
  NodeHealth health_{options_, now_};
  FailureDetector detector_{options_, now_, *this, health_};
};

TEST_F(FailureDetectorTest, SuspectsAfterMinimumTimeoutWithWitness) {
  add_witness();
  EXPECT_EQ(measure_detection(), 46ms);
  EXPECT_THAT(detector_.get_silent_nodes(), testing::ElementsAre("n2"));
}

TEST_F(FailureDetectorTest, SuspectsAfterMinimumTimeoutWithoutWitnessOnAQuietNetwork) {
  EXPECT_EQ(measure_detection(), 46ms);
}

TEST_F(FailureDetectorTest, WaitsHalfAsLongAgainWithoutWitnessAfterARecentDelay) {
  detector_.record_heartbeat_delay(20ms);
  // The delay decays to 19.3 ms meanwhile.
  EXPECT_EQ(measure_detection(), 98ms);
}

TEST_F(FailureDetectorTest, WaitsForMostOfFailureTimeoutOnlyInTheSecondAfterAFailover) {
  add_witness();
  detector_.record_failover();
  run_for(900ms, {});
  run_for(185ms, {"n2"});
  EXPECT_FALSE(health_.peers["n2"].is_suspected);
  run_for(1ms, {});
  EXPECT_EQ(measure_detection(), 46ms);
}

TEST_F(FailureDetectorTest, UsesMinimumTimeoutOnceHalfOfThePeersSuspectTheNode) {
  detector_.record_timer_delay(1s);
  run_for(100ms, {});
  run_for(100ms, {"n2"});
  EXPECT_FALSE(health_.peers["n2"].is_suspected);
  health_.peers["n3"].heartbeat.suspected_nodes = {"n2", "n4"};
  EXPECT_EQ(measure_detection(), 1ms);
  EXPECT_THAT(detector_.list_suspected_nodes(), testing::ElementsAre("n2"));
}

TEST_F(FailureDetectorTest, PauseOfTheProcessIsNoStallOfTheDisk) {
  for (int count = 0; count < 6; ++count) {
    health_.disk.restart_timer(now_ + 10ms);
    health_.disk.record_submission(FlushGroup::kVolume, 0, /*has_commits=*/true);
    now_ += 100ms;
    if (count % 2 == 0) health_.disk.restart_timer(now_ + 10ms);
    health_.disk.record_flush_duration(FlushGroup::kVolume, 100ms);
    health_.disk.record_completions(FlushGroup::kVolume, 1, 0);
    run_for(100ms, {});
  }
  EXPECT_EQ(health_.disk.get_health().recurring_stall, 0ms);
}

TEST_F(FailureDetectorTest, LongPauseOfTheProcessMakesTheDiskNeitherStalledNorSlow) {
  health_.disk.restart_timer(now_);
  health_.disk.record_submission(FlushGroup::kVolume, 0, /*has_commits=*/true);
  now_ += 400ms;
  detector_.record_timer_delay(400ms);
  health_.disk.restart_timer(now_ + 10ms);
  EXPECT_FALSE(health_.disk.is_stalled());
  now_ += 1ms;
  health_.disk.record_flush_duration(FlushGroup::kVolume, 401ms);
  EXPECT_LE(health_.disk.get_health().flush_latency, 1ms);
}

TEST_F(FailureDetectorTest, TimeoutIsMultipleOfLongestRecentDelay) {
  detector_.record_heartbeat_delay(30ms);
  EXPECT_EQ(detector_.get_timeout(), 90ms);
  detector_.record_heartbeat_delay(5s);
  EXPECT_EQ(detector_.get_timeout(), options_.failure_timeout);
  run_for(10s, {});
  EXPECT_EQ(detector_.get_timeout(), options_.failure_timeout / 7);
}

TEST_F(FailureDetectorTest, FalseAlarmKeepsTimeoutLongForLonger) {
  measure_detection();
  run_for(1ms, {});
  EXPECT_FALSE(health_.peers["n2"].is_suspected);
  detector_.record_heartbeat_delay(80ms);
  run_for(4s, {});
  EXPECT_NEAR(to_seconds(detector_.get_timeout()), 0.120, 0.001);
}

TEST_F(FailureDetectorTest, RestartsItsWaitAfterOwnPause) {
  add_witness();
  now_ += 20ms;
  run_for(20ms, {"n2"});
  now_ += 18ms;
  detector_.record_timer_delay(18ms);
  EXPECT_GE(measure_detection(), 50ms);
}

TEST_F(FailureDetectorTest, SuspectsNoNodeWhileMostAreSilent) {
  EXPECT_EQ(measure_detection({"n2", "n3"}), 250ms);
  // The last node to resume gets a whole timeout.
  add_witness();
  EXPECT_GE(measure_detection(), 35ms);
}

TEST_F(FailureDetectorTest, DeclaresStallAfterMinimumTimeout) { EXPECT_EQ(measure_stall_detection(0), 21ms); }

TEST_F(FailureDetectorTest, StallTimeoutOfANodeWithManyReplicasToleratesAPauseOf30Milliseconds) {
  replica_count_ = 250;
  EXPECT_EQ(measure_stall_detection(0), 32ms);
}

TEST_F(FailureDetectorTest, StallTimeoutGrowsWithTheDelaysOfOtherNodes) {
  detector_.record_heartbeat_delay(20ms);
  EXPECT_EQ(measure_stall_detection(0), 59ms);
}

TEST_F(FailureDetectorTest, StallTimeoutGrowsWithSizeOfFlush) {
  EXPECT_EQ(measure_stall_detection(10'000'000), 61ms);
}

TEST_F(FailureDetectorTest, ShortFlushOfOneGroupDoesNotHideTheStallOfTheOther) {
  now_ += 300ms;
  for (const auto& [group, duration] :
       {std::pair(FlushGroup::kInitialLog, 1ms), std::pair(FlushGroup::kVolume, 300ms)}) {
    health_.disk.record_submission(group, 0, /*has_commits=*/true);
    health_.disk.record_flush_duration(group, duration);
    health_.disk.record_completions(group, 1, 0);
  }
  EXPECT_FALSE(health_.disk.is_responsive());
}

TEST_F(FailureDetectorTest, DiskWithALateFlushIsNotResponsiveLongBeforeItIsStalled) {
  for (const char* node : {"n2", "n3"}) health_.peers[node].heartbeat.is_flush_late = true;
  health_.disk.record_submission(FlushGroup::kVolume, 0, /*has_commits=*/true);
  for (const bool is_responsive : {true, false}) {
    run_for(40ms, {});
    EXPECT_EQ(health_.disk.is_responsive(), is_responsive);
  }
}

TEST_F(FailureDetectorTest, DeclaresNoEarlyStallWhileOtherDisksAreLate) {
  for (const char* node : {"n2", "n3"}) health_.peers[node].heartbeat.is_flush_late = true;
  EXPECT_EQ(measure_stall_detection(0), options_.failure_timeout);
}

TEST_F(FailureDetectorTest, ReportsThirdLongestOfRecurringStallsForTenSeconds) {
  for (const Duration stall : {150ms, 50ms, 100ms}) {
    EXPECT_EQ(health_.disk.get_health().recurring_stall, 0ms);
    health_.disk.record_submission(FlushGroup::kVolume, 0, /*has_commits=*/true);
    now_ += stall;
    health_.disk.record_flush_duration(FlushGroup::kVolume, stall);
    health_.disk.record_completions(FlushGroup::kVolume, 1, 0);
    run_for(1s, {});
  }
  EXPECT_EQ(health_.disk.get_health().recurring_stall, 50ms);
  run_for(9s, {});
  EXPECT_EQ(health_.disk.get_health().recurring_stall, 0ms);
}

}  // namespace
}  // namespace rwal
