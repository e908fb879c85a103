#include "replica/log/catch_up_pacer.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

class CatchUpPacerTest : public testing::Test {
 protected:
  /// Returns the delay of the next turn, after a message that takes 10 ms of the rate.
  Duration send_message(uint64_t log_id, const std::string& node) {
    return pacer_.reserve_turn(LogId{log_id}, node, 10'000 - 2 * 512, /*batch_count=*/2, now_, now_) - now_;
  }

  CatchUpPacer pacer_{/*bytes_per_second=*/1'000'000};
  const TimePoint now_{1h};
};

TEST_F(CatchUpPacerTest, StreamsOfNodeShareItsRate) {
  EXPECT_EQ(send_message(1, "n1"), 10ms);
  EXPECT_EQ(send_message(2, "n2"), 19ms);
  EXPECT_EQ(send_message(3, "n3"), 29ms);
  EXPECT_EQ(pacer_.get_deadline(), now_ + 10ms);
  EXPECT_THAT(pacer_.take_due_logs(now_ + 20ms), testing::ElementsAre(LogId{1}, LogId{2}));
  EXPECT_EQ(pacer_.get_deadline(), now_ + 29ms);
}

TEST_F(CatchUpPacerTest, MovesToOneNodeShareRateWithOtherSenders) {
  pacer_.set_move_counts({{"n1", 8}});
  EXPECT_EQ(send_message(1, "n1"), 80ms);
  EXPECT_EQ(send_message(2, "n2"), 19ms);
}

TEST_F(CatchUpPacerTest, NoStreamWaitsLongEnoughToLookStalled) {
  for (uint64_t log_id = 1; log_id < 1000; ++log_id) EXPECT_LE(send_message(log_id, "n1"), 400ms);
}

}  // namespace
}  // namespace rwal
