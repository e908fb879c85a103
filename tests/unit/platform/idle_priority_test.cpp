#include "platform/idle_priority.h"

#include <gtest/gtest.h>

#include "platform/thread.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

class IdlePriorityTest : public testing::Test {
 protected:
  static void run_thread(const std::function<void()>& function, Urgency urgency = Urgency::kBackground) {
    start_thread("test-thread", function, urgency).join();
  }

  /// The policy that a lowered thread has in this process.
  const int lowered_policy_ = IdlePriority::is_permitted() ? SCHED_IDLE : SCHED_BATCH;
  IdlePriority priority_;
};

TEST_F(IdlePriorityTest, LowersThreadUntilItIsRestored) {
  run_thread([&] {
    priority_.lower_until(TimePoint::clock::now() + 1h);
    EXPECT_EQ(sched_getscheduler(0), lowered_policy_);
    priority_.restore_priority();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
  });
}

TEST_F(IdlePriorityTest, WatchdogRestoresThreadThatMissesItsDeadline) {
  run_thread([&] {
    const TimePoint start_time = TimePoint::clock::now();
    priority_.lower_until(start_time + 10ms);
    while (sched_getscheduler(0) != SCHED_BATCH && TimePoint::clock::now() < start_time + 1min)
      std::this_thread::sleep_for(1ms);
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    priority_.lower_until(start_time + 1h);
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    priority_.restore_priority();
  });
}

TEST_F(IdlePriorityTest, NewThreadDoesNotInheritIdlePolicy) {
  run_thread([&] {
    priority_.lower_until(TimePoint::clock::now() + 1h);
    run_thread([] { EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER); }, Urgency::kDefault);
    priority_.restore_priority();
  });
}

TEST_F(IdlePriorityTest, IgnoresThreadOfAnotherUrgency) {
  run_thread(
      [&] {
        priority_.lower_until(TimePoint::clock::now() + 1h);
        EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
      },
      Urgency::kHigh);
}

}  // namespace
}  // namespace rwal
