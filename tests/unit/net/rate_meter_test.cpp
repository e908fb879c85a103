#include "net/rate_meter.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(RateMeterTest, ReportsTheLastCompleteInterval) {
  RateMeter meter;
  meter.record_bytes(0, kStartTime);
  meter.record_bytes(1500, kStartTime + 19ms);
  EXPECT_EQ(meter.get_rate(), 0);
  meter.record_bytes(500, kStartTime + 20ms);
  EXPECT_DOUBLE_EQ(meter.get_rate(), 100'000);
  meter.record_bytes(20, kStartTime + 39ms);
  EXPECT_DOUBLE_EQ(meter.get_rate(), 100'000);
  meter.record_bytes(0, kStartTime + 40ms);
  EXPECT_DOUBLE_EQ(meter.get_rate(), 1000);
}

TEST(RateMeterTest, IncludesIdleTimeInTheInterval) {
  RateMeter meter;
  meter.record_bytes(0, kStartTime);
  meter.record_bytes(5000, kStartTime + 10s);
  EXPECT_DOUBLE_EQ(meter.get_rate(), 500);
}

}  // namespace
}  // namespace rwal
