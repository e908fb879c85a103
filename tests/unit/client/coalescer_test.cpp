#include "client/core/coalescer.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

constexpr Duration kTestInterval = std::chrono::microseconds(100);

class CoalescerTest : public testing::Test, public Coalescer::Source {
 public:
  /// The caller sends one burst, and starts the next.
  CoalescerTest() {
    coalescer.request_dispatch(*this);
    coalescer.dispatch_for_caller(now);
    coalescer.request_dispatch(*this);
  }
  void dispatch_submissions() final { ++dispatch_count; }

  const TimePoint now{std::chrono::seconds(1)};
  int dispatch_count = 0;
  int wakeup_count = 0;
  Coalescer coalescer{{.min_interval = kTestInterval, .wake_owner = [this] { ++wakeup_count; }}};
};

TEST_F(CoalescerTest, OwnerDispatchesBurstThatCallerDoesNotEnd) {
  EXPECT_EQ(coalescer.get_deadline(now), now + 9 * kTestInterval);
  coalescer.dispatch_if_due(now + 8 * kTestInterval);
  EXPECT_EQ(dispatch_count, 1);
  coalescer.dispatch_if_due(now + 9 * kTestInterval);
  EXPECT_EQ(dispatch_count, 2);
}

TEST_F(CoalescerTest, DispatchesAtOnceOnlyIfACommitCouldExpireFirst) {
  coalescer.limit_delay(10 * kTestInterval);
  EXPECT_EQ(coalescer.get_deadline(now), now + 9 * kTestInterval);
  coalescer.limit_delay(kTestInterval);
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_EQ(coalescer.get_deadline(now), now);
}

TEST_F(CoalescerTest, LengthensIntervalOnlyWhileManySharedSocketsAreBusy) {
  TimePoint time = now + std::chrono::milliseconds(1);
  std::vector<uint64_t> window_indexes(12);
  const auto measure_interval = [&](size_t socket_count) {
    Duration interval{};
    for (int count = 0; count < 100; ++count, time += interval) {
      coalescer.request_dispatch(*this);
      coalescer.dispatch_if_due(time);
      for (size_t index = 0; index < socket_count; ++index)
        coalescer.record_busy_socket(window_indexes[index]);
      interval = coalescer.get_deadline(time) - time;
    }
    return interval;
  };
  EXPECT_EQ(measure_interval(12), std::chrono::microseconds(480));
  EXPECT_EQ(coalescer.get_busy_socket_count(), 12);
  EXPECT_EQ(measure_interval(1), kTestInterval);
}

TEST_F(CoalescerTest, OnlyManySlowLogsLengthenTheIntervalOfSharedSockets) {
  TimePoint time = now;
  std::vector<uint64_t> period_indexes(16);
  const auto measure_interval = [&](size_t slow_count, size_t channel_count) {
    for (size_t index = 0; index < channel_count; ++index) {
      for (int count = 0; count < (index < slow_count ? 100 : 1); ++count) {
        coalescer.record_channel_confirmation(std::chrono::milliseconds(index < slow_count ? 16 : 1),
                                              period_indexes[index]);
      }
    }
    coalescer.request_dispatch(*this);
    coalescer.dispatch_for_caller(time += std::chrono::milliseconds(20));
    return coalescer.get_last_interval();
  };
  EXPECT_EQ(measure_interval(1, 2), kTestInterval);
  EXPECT_EQ(measure_interval(1, 1), std::chrono::microseconds(400));
  EXPECT_EQ(measure_interval(16, 16), std::chrono::milliseconds(1));
  EXPECT_EQ(measure_interval(4, 16), kTestInterval);
}

TEST_F(CoalescerTest, EarlyEndOfBurstWaitsOnlyForTheInterval) {
  EXPECT_TRUE(coalescer.end_burst(now + kTestInterval));
  EXPECT_EQ(wakeup_count, 1);
  EXPECT_FALSE(coalescer.end_burst(now + kTestInterval / 4));
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_EQ(coalescer.get_deadline(now), now + kTestInterval);
}

}  // namespace
}  // namespace rwal
