#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/error_code.h"
#include "support/sample_batches.h"
#include "unit/storage/store_model.h"

namespace rwal {
namespace {

class LogStoreTest : public testing::Test, protected StoreModel {
 protected:
  LogStoreTest() { expect_recovery(); }

  void fill_log() {
    while (store->get_state().free_bytes > 0) ASSERT_TRUE(append_batches(1));
  }
};

TEST(PostponeSnapshotTest, JoinsOnlyConsecutiveAppends) {
  const Batch first = create_batch({}, "a", {});
  const Batch second = create_batch(first.get_end(), "b", {});
  const Batch third = create_batch(second.get_end(), "c", {});
  const auto find_snapshot_index = [](std::vector<StorageCommand> commands) {
    postpone_snapshot(commands, kMiB);
    return std::ranges::find(commands, StorageCommand(SaveSnapshot{}).index(), &StorageCommand::index) -
           commands.begin();
  };
  EXPECT_EQ(
      find_snapshot_index({AppendBatch{first}, SaveSnapshot{}, AppendBatch{second}, AppendBatch{third}}), 3);
  EXPECT_EQ(find_snapshot_index({SaveSnapshot{}, AppendBatch{first}}), 0);
  EXPECT_EQ(find_snapshot_index({AppendBatch{first}, SaveSnapshot{}, AppendBatch{third}}), 1);
  EXPECT_EQ(find_snapshot_index({AppendBatch{first}, SaveSnapshot{}, TruncateLog{}, AppendBatch{second}}), 1);
}

TEST_F(LogStoreTest, WritesConsecutiveAppendsAndSegmentRollAsOneOperation) {
  prepare_segments();
  ASSERT_TRUE(append_through(8));
  files.fail_after(1);
  EXPECT_TRUE(append_batches(50));
  EXPECT_EQ(store->get_state().segment_ends, std::vector{get_position(8)});
}

TEST_F(LogStoreTest, SavesSnapshotAndRecyclesWithOneOperation) {
  fill_log();
  files.fail_after(1);
  EXPECT_TRUE(save_snapshot(100, 20));
  EXPECT_EQ(store->get_state().free_bytes, 2 * options.segment_bytes);
}

TEST_F(LogStoreTest, ReadsByLsnAndRejectsPositionsOutsideTheLog) {
  ASSERT_TRUE(append_through(20) && save_snapshot(20, 8));
  EXPECT_EQ(store->read_batches({Lsn{11}})->front().get_end(), get_position(11));
  EXPECT_EQ(store->read_batches({Lsn{9}, kMiB})->size(), 12);
  EXPECT_EQ(get_error_code(store->read_batches({Lsn{8}})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(store->read_batches({Lsn{21}})), ErrorCode::kNotFound);
}

TEST_F(LogStoreTest, RefusesDirectoryOfAnotherLogWithoutChangingIt) {
  const auto image = files.save_image();
  options.log_id = LogId{2};
  EXPECT_EQ(get_error_code(open_store()), ErrorCode::kLogMismatch);
  EXPECT_TRUE(files.save_image() == image);
}

TEST_F(LogStoreTest, ChangesLogIdByRewritingOnlyTheIdentity) {
  ASSERT_TRUE(append_through(20));
  options.log_id = LogId{2};
  ASSERT_TRUE(write_identity(files, {options.log_id, options.segment_bytes}));
  expect_recovery();
}

TEST_F(LogStoreTest, ReadsSegmentThatEndsAtTheSnapshot) {
  ASSERT_TRUE(append_through(8) && save_snapshot(8) && append_through(10));
  expect_recovery();
  expect_batches();
}

TEST_F(LogStoreTest, KeepsSnapshotThatIsBeyondTheLog) {
  ASSERT_TRUE(append_through(10) && save_snapshot(30, 5));
  expect_recovery();
}

TEST_F(LogStoreTest, ReducesCapacityWhileFileSystemIsFull) {
  const uint64_t capacity_bytes = store->get_state().capacity_bytes;
  files.set_capacity(files.get_total_bytes() + 5 * options.segment_bytes / 2);
  prepare_segments();
  EXPECT_TRUE(store->get_state().is_file_system_full);
  EXPECT_EQ(store->get_state().capacity_bytes, 4 * options.segment_bytes);
  files.set_capacity(0);
  fill_log();
  expect_recovery();
  ASSERT_TRUE(save_snapshot(20, 8) && append_through(30));

  files.set_capacity(UINT64_MAX);
  prepare_segments();
  EXPECT_FALSE(store->get_state().is_file_system_full);
  EXPECT_EQ(store->get_state().capacity_bytes, capacity_bytes);
  expect_recovery();
}

TEST_F(LogStoreTest, KeepsLastSnapshotUntilOneThatNeedsMoreSpaceIsSaved) {
  ASSERT_TRUE(append_through(20) && save_snapshot(10, 8));
  const StorageCommand save = SaveSnapshot{
      {get_position(20), get_position(16), SharedBytes(std::string(options.segment_bytes, 'x'))}};
  files.set_capacity(0);
  EXPECT_EQ(get_error_code(store->execute_commands({&save, 1})), ErrorCode::kNoSpace);
  EXPECT_TRUE(store->get_state().is_file_system_full);
  expect_batches();

  files.set_capacity(UINT64_MAX);
  const uint64_t save_count = read_newest_snapshot(files)->save_count;
  ASSERT_TRUE(store->execute_commands({&save, 1}));
  EXPECT_EQ(read_newest_snapshot(files)->save_count, save_count + 1);
  EXPECT_FALSE(store->get_state().is_file_system_full);
}

TEST_F(LogStoreTest, ReportsNoSpaceInsideFlushAsFatalAndKeepsEarlierFlushes) {
  prepare_segments();
  for (size_t end_index = 1; end_index <= 20; ++end_index) {
    ASSERT_TRUE(append_through(end_index));
    const StorageCommand append = AppendBatch{create_batch(get_position(end_index), "unconfirmed")};
    files.fail_after(0, ErrorCode::kNoSpace);
    EXPECT_EQ(get_error_code(store->execute_commands({&append, 1})), ErrorCode::kIoError);
    EXPECT_EQ(store->get_state().durable_end, get_position(end_index));
    files.clear_failure();
    ASSERT_TRUE(open_store());
    ASSERT_GE(store->get_state().durable_end.batch_index, BatchIndex{end_index});
    EXPECT_FALSE(store->get_tail_damage());
    ASSERT_TRUE(truncate_log(end_index));
    expect_recovery();
  }
}

TEST_F(LogStoreTest, RestartsOnFullFileSystemWithoutExtendingSnapshotFiles) {
  ASSERT_TRUE(append_through(20));
  options.log_budget *= 2;
  files.set_capacity(0);
  expect_recovery();
  EXPECT_TRUE(save_snapshot(20, 8));
}

TEST_F(LogStoreTest, FailsPermanentlyIfDeletedSnapshotCannotBeRestoredOnFullFileSystem) {
  files.delete_file("snapshot-0");
  files.set_capacity(0);
  EXPECT_FALSE(store->scrub_step());
  const StorageCommand probe = ProbeDisk{};
  EXPECT_EQ(get_error_code(store->execute_commands({&probe, 1})), ErrorCode::kIoError);
}

TEST_F(LogStoreTest, RestoresDeletedSegmentThatHeldOnlyTrimmedBatches) {
  ASSERT_TRUE(append_through(4) && save_snapshot(4, 4));
  files.delete_file("segment-0000");
  scrub_log();
  prepare_segments();
  EXPECT_THAT(files.list_files().value(), testing::Contains("segment-0000"));
  expect_recovery();
}

TEST_F(LogStoreTest, ShrinksToLoweredBudgetAsSegmentsAreRecycled) {
  ASSERT_TRUE(append_through(100));
  options.log_budget = 7 * options.segment_bytes;
  EXPECT_EQ(get_error_code(open_store()), ErrorCode::kInvalidArgument);
  options.log_budget = 8 * options.segment_bytes;
  ASSERT_TRUE(open_store());
  ASSERT_TRUE(save_snapshot(100, 100) && append_through(110) && save_snapshot(110, 110));
  expect_recovery();
}

}  // namespace
}  // namespace rwal
