#include "platform/worker_pool.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

int get_nice_value() { return getpriority(PRIO_PROCESS, gettid()); }

TEST(WorkerPoolTest, LowersOnlyItsOwnThreadsAndOnlyOnce) {
  const int initial_value = get_nice_value();
  const int expected_value = std::min(initial_value + static_cast<int>(CpuShare::kQuarter), PRIO_MAX - 1);
  WorkerPool outer_pool("outer", 1, CpuShare::kQuarter);
  WorkerPool inner_pool("inner", 1, CpuShare::kQuarter);
  EXPECT_EQ(outer_pool.submit_call(get_nice_value).get(), expected_value);
  // A new thread inherits the value of the thread that submits the first task.
  EXPECT_EQ(outer_pool.submit_call([&] { return inner_pool.submit_call(get_nice_value).get(); }).get(),
            expected_value);
  EXPECT_EQ(get_nice_value(), initial_value);
  EXPECT_EQ(WorkerPool("default").submit_call(get_nice_value).get(), initial_value);
}

}  // namespace
}  // namespace rwal
