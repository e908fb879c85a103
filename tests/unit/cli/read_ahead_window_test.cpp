#include "cli/read_ahead_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 3s;

TEST(ReadAheadWindowTest, KeepsLatencyWithinTimeoutOnSlowLog) {
  constexpr Duration kServiceTime = 1ms;
  ReadAheadWindow window(kTimeout);
  std::deque<TimePoint> submit_times;
  Duration max_latency{};
  for (TimePoint now; now < TimePoint(30s); submit_times.pop_front()) {
    for (; window.can_submit(now); submit_times.push_back(now)) window.record_submission(kKiB);
    now += kServiceTime;
    window.record_outcome(kKiB, /*is_confirmed=*/true, submit_times.front(), now);
    max_latency = std::max(max_latency, now - submit_times.front());
  }
  EXPECT_GT(max_latency, kTimeout / 4);
  EXPECT_LT(max_latency, kTimeout * 2 / 3);
}

TEST(ReadAheadWindowTest, KeepsLimitWhileLinesWaitBehindBacklog) {
  ReadAheadWindow window(kTimeout);
  const TimePoint start_time(1h);
  window.record_submission(2 * ReadAheadWindow::kMinBytes);
  window.record_outcome(kKiB, /*is_confirmed=*/false, start_time, start_time);
  EXPECT_FALSE(window.can_submit(start_time + kTimeout));
  window.record_outcome(kKiB, /*is_confirmed=*/true, start_time, start_time + 1s);
  window.record_outcome(kKiB, /*is_confirmed=*/false, start_time, start_time + kTimeout);
  EXPECT_FALSE(window.can_submit(start_time + kTimeout));
}

TEST(ReadAheadWindowTest, SuspendsLimitAfterExpiryUntilConfirmationOrTimeout) {
  ReadAheadWindow window(kTimeout);
  const TimePoint start_time(1h);
  const TimePoint expiry_time = start_time + kTimeout;
  window.record_submission(2 * ReadAheadWindow::kMinBytes);
  window.record_outcome(kKiB, /*is_confirmed=*/false, start_time, expiry_time);
  EXPECT_TRUE(window.can_submit(expiry_time));
  EXPECT_FALSE(window.can_submit(expiry_time + kTimeout));
  window.record_outcome(kKiB, /*is_confirmed=*/true, start_time, expiry_time);
  EXPECT_FALSE(window.can_submit(expiry_time));
}

}  // namespace
}  // namespace rwal
