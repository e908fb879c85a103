#include <gtest/gtest.h>

#include <future>

#include "server/background_pacer.h"
#include "server/logger.h"
#include "server/worker_thread.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(BackgroundPacerTest, PacesOnlyAMemberUnderLoad) {
  BackgroundPacer pacer;
  pacer.record_append(160'000'000);
  pacer.update_load(TimePoint(1s), /*is_member=*/true);
  EXPECT_EQ(pacer.get_transfer_time(300'000), 1ms);

  pacer.record_append(160'000'000);
  pacer.update_load(TimePoint(2s), /*is_member=*/false);
  EXPECT_EQ(pacer.get_transfer_time(300'000), 0ms);

  pacer.update_load(TimePoint(3s), /*is_member=*/true);
  EXPECT_EQ(pacer.get_transfer_time(300'000), 0ms);
}

TEST(BackgroundPacerTest, RunsEveryFourthStepUntilNextAppend) {
  BackgroundPacer pacer;
  uint64_t step_count = 0;
  for (TimePoint now(100ms); now <= TimePoint(10s); now += 100ms) {
    pacer.update_load(now, /*is_member=*/false);
    if (pacer.is_step_due()) ++step_count;
  }
  EXPECT_EQ(step_count, 25);

  pacer.record_append(1);
  pacer.update_load(TimePoint(10100ms), /*is_member=*/false);
  EXPECT_TRUE(pacer.is_step_due());
}

TEST(LoggerTest, EscapesLineBreaksAndTerminalSequences) {
  EXPECT_EQ(escape_log_text("a {}\r\n\x1b[2J\x9b"), R"(a {}\x0d\x0a\x1b[2J\x9b)");
}

TEST(WorkerThreadTest, GroupsQueuedItemsAndRepeatsUnprocessedOnes) {
  std::promise<void> first_call_started;
  std::promise<void> items_submitted;
  std::promise<std::vector<int>> third_group;
  WorkerThread<int> thread("test", [&](std::span<const int> items) {
    if (items.front() == 1) {
      first_call_started.set_value();
      items_submitted.get_future().wait();
    }
    if (items.front() == 3) third_group.set_value({items.begin(), items.end()});
    return 1;
  });
  thread.submit_item(1);
  first_call_started.get_future().wait();
  for (const int item : {2, 3, 4}) thread.submit_item(item);
  items_submitted.set_value();
  EXPECT_EQ(third_group.get_future().get(), (std::vector{3, 4}));
}

}  // namespace
}  // namespace rwal
