#include "net/loop_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// Loops 1 to 3 are socket loops, and 4 and 5 are background loops.
class LoopBalancerTest : public testing::Test {
 protected:
  /// Records 100 ms, and returns whether the socket loops then relieve the handler.
  bool record_load(LoopBalancer::HandlerLoad handler) {
    handler.duration = 4ms;
    for (int count = 0; count < 25; ++count) balancer_.record_interval(handler);
    return balancer_.is_offloading();
  }

  /// Returns the loop of each of `sockets_`, from the heaviest to the lightest.
  std::vector<size_t> place_sockets() {
    std::vector<double> loop_loads(6);
    for (const auto& socket : sockets_) loop_loads[socket.loop_index] += socket.load;
    balancer_.place_sockets(sockets_, loop_loads);
    std::vector<size_t> indexes;
    indexes.reserve(sockets_.size());
    for (const auto& socket : sockets_) indexes.push_back(socket.loop_index);
    return indexes;
  }

  LoopBalancer balancer_{3, 2};
  std::vector<LoopBalancer::SocketLoad> sockets_;
};

TEST_F(LoopBalancerTest, OffloadsOnlyLongRoundsWithPayload) {
  EXPECT_FALSE(record_load({.utilization = 0.95, .long_round_share = 0.1, .load = 500e6}));
  EXPECT_FALSE(record_load({.utilization = 1, .long_round_share = 1, .load = 20e6}));
  EXPECT_TRUE(record_load({.utilization = 1, .long_round_share = 0.9, .load = 500e6}));
}

TEST_F(LoopBalancerTest, IgnoresOneLongInterval) {
  record_load({.utilization = 0.8, .load = 500e6});
  EXPECT_FALSE(balancer_.record_interval({50ms, 1, 1, 500e6}));
}

TEST_F(LoopBalancerTest, ReturnsSocketsOnceHandlerCouldServeThem) {
  ASSERT_TRUE(record_load({.utilization = 1, .load = 400e6, .is_saturated = true}));
  EXPECT_TRUE(record_load({.utilization = 0.7, .load = 400e6, .offloaded_load = 400e6}));
  EXPECT_FALSE(record_load({.utilization = 0.3, .load = 400e6, .offloaded_load = 400e6}));
}

TEST_F(LoopBalancerTest, PollsOnlyForHeavySocketsAndWithSpareCores) {
  record_load({.load = 400e6, .may_poll = true});
  EXPECT_FALSE(balancer_.is_polling());
  record_load({.load = 400e6, .heavy_load = 200e6, .may_poll = true});
  EXPECT_FALSE(balancer_.is_polling());
  record_load({.load = 400e6, .heavy_load = 400e6});
  EXPECT_FALSE(balancer_.is_polling());
  record_load({.load = 400e6, .heavy_load = 400e6, .may_poll = true});
  EXPECT_TRUE(balancer_.is_polling());
  balancer_.record_interval({.duration = 2s, .may_poll = true});
  EXPECT_FALSE(balancer_.is_polling());
}

TEST_F(LoopBalancerTest, KeepsSocketsAwayBetweenBurstsOnlyWhilePolling) {
  for (const bool may_poll : {false, true}) {
    const LoopBalancer::HandlerLoad steady{.load = 400e6, .heavy_load = 200e6, .may_poll = may_poll};
    const LoopBalancer::HandlerLoad burst{
        .duration = 4ms, .load = 1600e6, .heavy_load = 800e6, .may_poll = may_poll};
    ASSERT_FALSE(record_load(steady));
    balancer_.record_interval(burst);
    EXPECT_FALSE(record_load(steady));
    for (int count = 0; count < 6; ++count) {
      balancer_.record_interval(burst);
      record_load(steady);
    }
    EXPECT_EQ(balancer_.is_offloading(), may_poll);
    EXPECT_EQ(balancer_.is_polling(), may_poll);
    for (int count = 0; count < 15; ++count) record_load(steady);
    EXPECT_FALSE(balancer_.is_offloading());
  }
}

TEST_F(LoopBalancerTest, PacedHandlerOffloadsOnlyHeavyLogAndDoesNotTakeItBack) {
  EXPECT_FALSE(record_load(
      {.utilization = 0.8, .long_round_share = 0.8, .load = 150e6, .heavy_load = 80e6, .is_paced = true}));
  ASSERT_TRUE(record_load(
      {.utilization = 0.9, .long_round_share = 0.9, .load = 270e6, .heavy_load = 200e6, .is_paced = true}));
  for (int count = 0; count < 20; ++count) {
    EXPECT_TRUE(record_load(
        {.utilization = 0.5, .load = 270e6, .offloaded_load = 200e6, .heavy_load = 200e6, .is_paced = true}));
  }
  sockets_ = {{.load = 200e6}, {.loop_index = 1, .load = 20e6}, {.loop_index = 1, .load = 10e6}};
  EXPECT_THAT(place_sockets(), ElementsAre(1, 1, 0));
  for (int count = 0; count < 12; ++count) record_load({.utilization = 0.5, .load = 70e6, .is_paced = true});
  EXPECT_FALSE(balancer_.is_offloading());
}

TEST_F(LoopBalancerTest, PacedHandlerKeepsIdleBulkSocketOnSocketLoop) {
  sockets_ = {{.load = 1e6}, {.is_bulk = true}};
  record_load({});
  EXPECT_THAT(place_sockets(), ElementsAre(0, 0));
  ASSERT_FALSE(record_load({.is_paced = true}));
  for (int count = 0; count < 2; ++count) EXPECT_THAT(place_sockets(), ElementsAre(0, 1));
}

TEST_F(LoopBalancerTest, KeepsAStreamOnTheHandlerUntilMovingTheWritersIsNotEnough) {
  sockets_ = {{.load = 200e6, .is_stream = true}, {.load = 5e6, .is_dedicated_to_writers = true}};
  LoopBalancer::HandlerLoad handler{
      .utilization = 0.6, .long_round_share = 0.6, .load = 900e6, .is_saturated = true, .heavy_load = 200e6};
  record_load(handler);
  EXPECT_THAT(place_sockets(), ElementsAre(0, 1));
  handler.utilization = handler.long_round_share = 0.95;
  record_load(handler);
  EXPECT_THAT(place_sockets(), ElementsAre(1, 1));
  handler.utilization = handler.long_round_share = 0.6;
  for (int count = 0; count < 12; ++count) record_load(handler);
  EXPECT_THAT(place_sockets(), ElementsAre(0, 1));
  handler.heavy_load = 400e6;
  record_load(handler);
  EXPECT_THAT(place_sockets(), ElementsAre(1, 1));
}

TEST_F(LoopBalancerTest, ReturnsFewWritersToAHandlerThatItsStreamKeepsBusy) {
  LoopBalancer::HandlerLoad handler{
      .utilization = 0.8, .load = 400e6, .is_saturated = true, .heavy_load = 200e6};
  handler.offloaded_load = 800e6;
  ASSERT_TRUE(record_load(handler));
  handler.is_saturated = false;
  EXPECT_TRUE(record_load(handler));
  handler.load = 1000e6;
  handler.offloaded_load = 200e6;
  EXPECT_TRUE(record_load(handler));
  handler.load = 400e6;
  EXPECT_FALSE(record_load(handler));
}

TEST_F(LoopBalancerTest, ServesLargeFramesOnThePollingHandlerWhileItHasTime) {
  LoopBalancer::HandlerLoad handler{.utilization = 0.55, .long_round_share = 0.55, .load = 390e6};
  handler.may_poll = true;
  for (int count = 0; count < 10; ++count) record_load(handler);
  EXPECT_TRUE(balancer_.is_offloading());
  handler.large_frame_load = handler.load;
  for (int count = 0; count < 10; ++count) record_load(handler);
  EXPECT_FALSE(balancer_.is_offloading());
  EXPECT_GE(balancer_.get_poll_duration(), 10ms);
  handler.may_poll = false;
  EXPECT_FALSE(record_load(handler));
  EXPECT_FALSE(balancer_.is_polling());
  handler.utilization = handler.long_round_share = 1;
  record_load(handler);
  EXPECT_TRUE(record_load(handler));
}

TEST_F(LoopBalancerTest, NeverOffloadsWithoutSocketLoop) {
  EXPECT_FALSE(LoopBalancer(0, 1).record_interval({4ms, 1, 1, 900e6, 0, /*is_saturated=*/true}));
}

TEST_F(LoopBalancerTest, FillsFewLoopsAndKeepsLightSocketOnHandler) {
  sockets_ = {{.load = 300e6},
              {.load = 200e6},
              {.load = 100e6},
              {.load = 5e6},
              {.load = 1e6, .is_dedicated_to_writers = true}};
  record_load({.is_saturated = true});
  EXPECT_THAT(place_sockets(), ElementsAre(1, 2, 2, 0, 1));
  EXPECT_THAT(place_sockets(), ElementsAre(1, 2, 2, 0, 1));
  record_load({});
  EXPECT_THAT(place_sockets(), ElementsAre(0, 0, 0, 0, 0));
}

TEST_F(LoopBalancerTest, SpreadsHeavySocketsOverBackgroundLoopsAndThenStops) {
  for (const double load : {310e6, 300e6, 290e6}) sockets_.push_back({0, 4, 4, load});
  EXPECT_THAT(place_sockets(), ElementsAre(5, 4, 4));
  EXPECT_THAT(place_sockets(), ElementsAre(5, 4, 4));
}

}  // namespace
}  // namespace rwal
