#include "net/forwarded_events.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class BackgroundEventQueueTest : public testing::Test {
 protected:
  /// The `connection` of each event is its number.
  void add_round(size_t event_count, uint32_t frame_bytes) {
    ForwardedRound round{&window_};
    for (; event_count > 0; --event_count) {
      round.events.emplace_back(++last_number_).frame_bytes = frame_bytes;
      round.work_bytes += estimate_work_bytes(round.events.back());
    }
    window_.add_round(round.work_bytes);
    queue_.add_round(std::move(round));
  }

  ForwardingWindow window_;
  BackgroundEventQueue queue_;
  ConnectionId last_number_ = 0;
  std::vector<NetworkEvent> events_;
};

TEST_F(BackgroundEventQueueTest, SlicesKeepOrderAcrossRounds) {
  add_round(10, 0);
  add_round(10, 0);
  add_round(2, kMiB / 4);
  for (const size_t expected_count : {16, 21, 22}) {
    queue_.take_slice(events_);
    EXPECT_EQ(events_.size(), expected_count);
  }
  EXPECT_TRUE(queue_.empty());
  for (size_t index = 0; index < events_.size(); ++index) EXPECT_EQ(events_[index].connection, index + 1);
}

TEST_F(BackgroundEventQueueTest, BacklogEnlargesSlicesAndFillsWindowUntilItIsTaken) {
  for (int count = 0; count < 16; ++count) add_round(64, 0);
  EXPECT_TRUE(window_.is_full());
  queue_.take_slice(events_);
  EXPECT_EQ(events_.size(), 256);
  EXPECT_FALSE(window_.is_full());
  queue_.take_all(events_);
  EXPECT_EQ(events_.size(), last_number_);
}

}  // namespace
}  // namespace rwal
