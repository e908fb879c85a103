#include "platform/idle_thread_group.h"

#include <gtest/gtest.h>

#include <optional>

#include "platform/worker_pool.h"

namespace rwal {
namespace {

class IdleThreadGroupTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!IdlePriority::is_permitted() || sched_getscheduler(member_id_) != SCHED_BATCH)
      GTEST_SKIP() << "the process may not change the policy of its threads";
  }

  /// On a busy machine the group is lowered only briefly in each period.
  void wait_until_lowered() {
    while (sched_getscheduler(member_id_) != SCHED_IDLE) {
      group_->record_job(TimePoint::clock::now());
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    EXPECT_EQ(sched_getscheduler(other_id_), SCHED_BATCH);
  }

  WorkerPool member_{"test-member", 1, Urgency::kBackground};
  WorkerPool other_{"test-other", 1, Urgency::kBackground};
  const pid_t member_id_ = member_.submit_call(gettid).get();
  const pid_t other_id_ = other_.submit_call(gettid).get();
  std::optional<IdleThreadGroup> group_{std::in_place, "test-member", std::chrono::milliseconds(100), 2};
};

TEST_F(IdleThreadGroupTest, RestoresThePolicyWhenItsJobsAreDelayedOrEnd) {
  for (const bool has_delay : {true, false}) {
    wait_until_lowered();
    while (sched_getscheduler(member_id_) != SCHED_BATCH) {
      if (has_delay) group_->record_job(TimePoint::clock::now());
      if (has_delay) group_->record_delay();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
}

TEST_F(IdleThreadGroupTest, RestoresThePolicyWhenItIsDestroyed) {
  wait_until_lowered();
  group_.reset();
  EXPECT_EQ(sched_getscheduler(member_id_), SCHED_BATCH);
}

}  // namespace
}  // namespace rwal
