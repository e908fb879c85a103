#include "net/round_pacer.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

class RoundPacerTest : public testing::Test {
 protected:
  /// Returns the interval between two reads once the pacer has adapted to rounds of these durations.
  Duration measure_interval(Duration input_duration, Duration task_duration = {}) {
    Duration interval{};
    for (int count = 0; count < 200; ++count, now_ += 1ms) {
      pacer_.record_round(input_duration);
      interval = pacer_.compute_next_read_time(now_) - now_;
      pacer_.record_round(task_duration);
    }
    return std::chrono::round<std::chrono::microseconds>(interval);
  }

  TimePoint now_ = TimePoint{} + 1h;
  RoundPacer pacer_;
};

TEST_F(RoundPacerTest, IntervalIsProportionalToAllWorkUpToLimit) {
  EXPECT_EQ(measure_interval(10us), 20us);
  EXPECT_EQ(measure_interval(40us, 30us), 140us);
  EXPECT_EQ(measure_interval(900us), RoundPacer::kMaxInterval);
  EXPECT_EQ(measure_interval(10us), 20us);
}

TEST_F(RoundPacerTest, LimitGrowsWithNumberOfActiveLogs) {
  pacer_.set_active_log_count(32);
  EXPECT_EQ(measure_interval(900us), 64us);
  pacer_.set_active_log_count(1000);
  EXPECT_EQ(measure_interval(900us), RoundPacer::kMaxInterval);
}

}  // namespace
}  // namespace rwal
