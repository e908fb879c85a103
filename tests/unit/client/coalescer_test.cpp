#include "client/core/coalescer.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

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

TEST_F(CoalescerTest, OnlyManySlowLogsLengthenTheIntervalOfSharedSockets) {
  TimePoint time = now;
  std::vector<uint64_t> period_indexes(500);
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
  EXPECT_EQ(measure_interval(500, 500), std::chrono::milliseconds(4));
  EXPECT_EQ(measure_interval(100, 500), std::chrono::microseconds(250));
}

TEST_F(CoalescerTest, EarlyEndOfBurstWaitsOnlyForTheInterval) {
  EXPECT_TRUE(coalescer.end_burst(now + kTestInterval));
  EXPECT_EQ(wakeup_count, 1);
  EXPECT_FALSE(coalescer.end_burst(now + kTestInterval / 4));
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_EQ(coalescer.get_deadline(now), now + kTestInterval);
}

class CoalescerLaneTest : public testing::Test {
 public:
  struct SocketSource : Coalescer::Source {
    void dispatch_submissions() final { ++dispatch_count; }
    int dispatch_count = 0;
  };

  CoalescerLaneTest() {
    for (size_t index = 0; index < sources.size(); ++index)
      sources[index].set_lane_index(coalescer.select_lane(std::to_string(index)));
  }

  /// Keeps the first `socket_count` sources busy for `duration`. Returns their dispatch counts.
  std::vector<int> run_load(size_t socket_count, Duration duration) {
    std::vector<int> counts(socket_count);
    for (const TimePoint end_time = now + duration; now < end_time; now = coalescer.get_deadline(now)) {
      for (size_t index = 0; index < socket_count; ++index) coalescer.request_dispatch(sources[index]);
      coalescer.dispatch_if_due(now);
      for (size_t index = 0; index < socket_count; ++index) {
        coalescer.cancel_dispatch(sources[index]);
        counts[index] += std::exchange(sources[index].dispatch_count, 0);
      }
    }
    return counts;
  }

  [[nodiscard]] int64_t count_dispatched_sources() const {
    return std::ranges::count(sources, 1, &SocketSource::dispatch_count);
  }

  TimePoint now{std::chrono::seconds(1)};
  int wakeup_count = 0;
  Coalescer coalescer{{.min_interval = kTestInterval, .wake_owner = [this] { ++wakeup_count; }}};
  std::array<SocketSource, 12> sources;
};

TEST_F(CoalescerLaneTest, LengthensIntervalOnlyWhileManySharedSocketsAreBusy) {
  run_load(12, 10ms);
  EXPECT_EQ(coalescer.get_last_interval(), 480us);
  EXPECT_EQ(coalescer.get_busy_socket_count(), 12);
  EXPECT_EQ(run_load(12, 100 * 480us), std::vector(12, 100));
  run_load(1, 10ms);
  EXPECT_EQ(run_load(1, 100 * kTestInterval), std::vector{100});
}

TEST_F(CoalescerLaneTest, DispatchesManyDueSocketsInConsecutiveGroups) {
  run_load(12, 10ms);
  for (SocketSource& source : sources) coalescer.request_dispatch(source);
  for (const int expected_count : {3, 6, 9, 12}) {
    EXPECT_EQ(coalescer.get_deadline(now), now);
    coalescer.dispatch_if_due(now);
    EXPECT_EQ(count_dispatched_sources(), expected_count);
  }
  EXPECT_EQ(coalescer.get_deadline(now), now + 480us);
}

TEST_F(CoalescerLaneTest, DispatchesAllSocketsIfACommitCouldExpireFirst) {
  run_load(12, 10ms);
  for (SocketSource& source : sources) coalescer.request_dispatch(source);
  coalescer.limit_delay(kTestInterval);
  coalescer.dispatch_if_due(now);
  EXPECT_EQ(count_dispatched_sources(), 12);
}

TEST_F(CoalescerLaneTest, NeedsWakeupOnlyAfterAllSocketsAreIdle) {
  run_load(12, 10ms);
  EXPECT_EQ(wakeup_count, 1);
  coalescer.dispatch_if_due(now += 480us);
  EXPECT_EQ(coalescer.get_deadline(now), TimePoint::max());
  coalescer.request_dispatch(sources[5]);
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_EQ(coalescer.get_deadline(now), now);
}

}  // namespace
}  // namespace rwal
