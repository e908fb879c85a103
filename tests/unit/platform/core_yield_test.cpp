#include "platform/core_yield.h"

#include <gtest/gtest.h>

#include "platform/worker_pool.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Returns the number of yields in a computation of 1 s that starts after an idle hour.
int64_t count_yields(Duration yield_duration) {
  TimePoint now;
  YieldBudget budget(now);
  now += 1h;
  int64_t yield_count = 0;
  for (Duration computed{}; computed < 1s; computed += 10us) {
    now += 10us;
    if (!budget.is_yield_due(now)) continue;
    budget.record_yield(now, now + yield_duration);
    now += yield_duration;
    ++yield_count;
  }
  return yield_count;
}

TEST(YieldBudgetTest, YieldsAfterEachStepOnAnUncontendedCore) {
  EXPECT_EQ(count_yields(1us), 1s / YieldBudget::kStepDuration);
}

TEST(YieldBudgetTest, YieldsForHalfOfTheTimeOnASaturatedCore) {
  for (const Duration yield_duration : {100us, 4000us, 20'000us})
    EXPECT_NEAR(to_seconds(count_yields(yield_duration) * yield_duration), 1, 0.03);
}

TEST(WorkerPoolTest, AppliesItsUrgencyRegardlessOfTheSubmittingThread) {
  WorkerPool background_pool("background", 1, Urgency::kBackground);
  WorkerPool default_pool("default");
  if (!background_pool.submit_call(is_background_thread).get()) {
    const auto can_change_policy = [] {
      set_urgency(Urgency::kBackground);
      return is_background_thread();
    };
    ASSERT_FALSE(default_pool.submit_call(can_change_policy).get());
    GTEST_SKIP() << "this process cannot use SCHED_BATCH";
  }
  EXPECT_FALSE(
      background_pool.submit_call([&] { return default_pool.submit_call(is_background_thread).get(); })
          .get());
}

}  // namespace
}  // namespace rwal
