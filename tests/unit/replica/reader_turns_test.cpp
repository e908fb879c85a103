#include "replica/service/reader_turns.h"

#include <gmock/gmock.h>

#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One process with the lagging readers 1 to 3.
class ReaderTurnsTest : public testing::Test, public NullEnvironment {
 protected:
  static constexpr size_t kProcessHash = 7;

  SegmentCounts get_segment_counts(ConnectionId /*connection*/) override {
    return {.lost_count = lost_count_, .queueing_delay = queueing_delay_};
  }
  uint64_t get_unacknowledged_bytes(ConnectionId connection) override {
    return unacknowledged_bytes_.at(connection);
  }

  /// Returns the readers that may get a message afterwards.
  std::vector<ConnectionId> run_tick(Duration interval = std::chrono::milliseconds(50)) {
    ReaderTurns::LaggingReaders readers;
    for (ConnectionId connection = 1; connection <= reader_count_; ++connection)
      readers[kProcessHash].push_back({connection, 10 * kMiB, &read_lost_counts_.at(connection)});
    turns_.handle_tick(time_ += interval, readers);
    std::vector<ConnectionId> connections;
    for (ConnectionId connection = 1; connection <= reader_count_; ++connection) {
      if (turns_.may_send(kProcessHash, connection)) connections.push_back(connection);
    }
    return connections;
  }

  /// Ends with the turn of reader 2.
  void start_turns() {
    run_tick();
    unacknowledged_bytes_[1] = kMiB;
    ASSERT_THAT(run_tick(), IsEmpty());
    unacknowledged_bytes_[1] = 0;
    ASSERT_THAT(run_tick(), ElementsAre(2));
  }

  ReaderTurns turns_{*this};
  TimePoint time_;
  ConnectionId reader_count_ = 3;
  uint32_t lost_count_ = 0;
  Duration queueing_delay_{};
  std::array<uint32_t, 4> read_lost_counts_{};
  std::array<uint64_t, 4> unacknowledged_bytes_{};
};

TEST_F(ReaderTurnsTest, RestrictsNoReaderWithoutCongestion) {
  unacknowledged_bytes_.fill(4 * kMiB);
  for (int count = 0; count < 8; ++count) EXPECT_THAT(run_tick(), ElementsAre(1, 2, 3));
}

TEST_F(ReaderTurnsTest, RestrictsNoReaderWithoutABacklog) {
  queueing_delay_ = std::chrono::milliseconds(10);
  for (int count = 0; count < 8; ++count) EXPECT_THAT(run_tick(), ElementsAre(1, 2, 3));
}

TEST_F(ReaderTurnsTest, AQueueInTheNetworkStartsTheTurns) {
  queueing_delay_ = std::chrono::milliseconds(10);
  start_turns();
}

TEST_F(ReaderTurnsTest, PassesTheTurnOnceItsOutputWillDrainWithinATick) {
  lost_count_ = 1;
  start_turns();
  unacknowledged_bytes_[2] = 3 * kMiB;
  EXPECT_THAT(run_tick(), IsEmpty());
  unacknowledged_bytes_[2] = 2 * kMiB;
  EXPECT_THAT(run_tick(), IsEmpty());
  EXPECT_TRUE(turns_.may_send(kProcessHash + 1, 9));
  unacknowledged_bytes_[2] = kMiB;
  EXPECT_THAT(run_tick(), ElementsAre(3));
  EXPECT_THAT(run_tick(), ElementsAre(1));
}

TEST_F(ReaderTurnsTest, PassesTheTurnOfAStalledConnection) {
  lost_count_ = 1;
  start_turns();
  unacknowledged_bytes_[2] = 3 * kMiB;
  EXPECT_THAT(run_tick(), IsEmpty());
  EXPECT_THAT(run_tick(std::chrono::milliseconds(500)), ElementsAre(3));
}

TEST_F(ReaderTurnsTest, EndsTheTurnsWhenTheLossesAreOld) {
  lost_count_ = 1;
  start_turns();
  EXPECT_THAT(run_tick(std::chrono::seconds(6)), ElementsAre(1, 2, 3));
}

TEST_F(ReaderTurnsTest, EndsTheTurnsWhenOneReaderRemains) {
  lost_count_ = 1;
  start_turns();
  reader_count_ = 1;
  EXPECT_THAT(run_tick(), ElementsAre(1));
}

}  // namespace
}  // namespace rwal
