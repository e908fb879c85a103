#include "node/log_traffic.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(LogTrafficTest, AveragesTheLastTwoWindows) {
  LogTraffic traffic;
  traffic.record_batch(TimePoint(101s), 8000, 50, 1ms);
  traffic.record_batch(TimePoint(106s), 8000, 30, 1ms);
  EXPECT_DOUBLE_EQ(traffic.summarize_traffic(TimePoint(108s)).commits_per_second, 10);
  EXPECT_DOUBLE_EQ(traffic.summarize_traffic(TimePoint(108s)).bytes_per_second, 2000);
  EXPECT_DOUBLE_EQ(traffic.summarize_traffic(TimePoint(110s)).commits_per_second, 6);
  EXPECT_EQ(traffic.summarize_traffic(TimePoint(115s)).p99_latency, 0s);
}

TEST(LogTrafficTest, OverestimatesThePercentileByAtMostAQuarter) {
  for (Duration latency = 100us; latency < 20s; latency += latency / 7) {
    LogTraffic traffic;
    traffic.record_batch(TimePoint(100s), 1, 99, latency);
    traffic.record_batch(TimePoint(100s), 1, 1, 1h);
    const Duration p99_latency = traffic.summarize_traffic(TimePoint(101s)).p99_latency;
    EXPECT_GE(p99_latency, latency);
    EXPECT_LE(p99_latency, latency + latency / 4);
  }
}

}  // namespace
}  // namespace rwal
