#include "archive/upload/read_ahead.h"

#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

class ReadAheadTest : public testing::Test {
 protected:
  static constexpr size_t kBatchesPerRead = 5;

  /// Like the log store, it ignores `request.last_batch_index`.
  Result<Log> read_log(const ReadRequest& request) {
    if (++read_count_ == failing_read_number_) return make_error(ErrorCode::kIoError, "injected failure");
    const auto rest = std::span(log_).subspan(std::get<BatchIndex>(request.start).value - 1);
    const auto batches = rest.first(std::min(rest.size(), kBatchesPerRead));
    return Log(batches.begin(), batches.end());
  }

  void expect_batch(uint64_t index, uint64_t last_index) {
    const auto batches =
        reader_.read_batches({.start = BatchIndex{index}, .last_batch_index = BatchIndex{last_index}});
    EXPECT_EQ(batches.value().at(0).get_end(), get_position(log_, index));
  }

  Log log_ = fork_log({}, 0, 30, 1);
  std::atomic<size_t> read_count_ = 0;
  size_t failing_read_number_ = 0;
  ReadAhead reader_{std::bind_front(&ReadAheadTest::read_log, this)};
};

TEST_F(ReadAheadTest, ReadsEachBatchOnceIfRequestsAscend) {
  for (uint64_t index = 1; index <= 30; ++index) expect_batch(index, 30);
  EXPECT_EQ(read_count_, 30 / kBatchesPerRead);
}

TEST_F(ReadAheadTest, ReturnsTheRequestedBatchInAnyOrder) {
  for (const uint64_t index : {3, 1, 20, 26, 7, 7, 30, 2}) expect_batch(index, 30);
}

TEST_F(ReadAheadTest, RepeatsAReadThatFailedBeforeItWasRequested) {
  failing_read_number_ = 2;
  expect_batch(1, 30);
  expect_batch(6, 30);
}

TEST_F(ReadAheadTest, KeepsNoUncommittedBatch) {
  expect_batch(1, 7);
  expect_batch(6, 7);
  log_ = fork_log(log_, 7, 30, 2);
  expect_batch(8, 30);
}

}  // namespace
}  // namespace rwal
