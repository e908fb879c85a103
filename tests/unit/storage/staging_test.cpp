#include <gtest/gtest.h>

#include <semaphore>

#include "storage/log/staging_sync.h"
#include "unit/storage/store_model.h"

namespace rwal {
namespace {

constexpr size_t kStagedRecordBytes = 100'000;
/// Three flushes, of which two are staged.
constexpr size_t kStagedBatchCount = 80;

/// Stages `max_step_count_` steps for each sync. They follow it or precede it, so a power loss can tear them
/// alone or together with the running flush.
class StagingTest : public testing::TestWithParam<bool>, protected StoreModel {
 protected:
  StagingTest() : StoreModel(/*seed=*/1, /*segment_bytes=*/12 * kMiB) {
    options.log_budget = 8 * options.segment_bytes;
    options.staging_sync = [this](File& file, const StagingStep& run_step) -> Result<void> {
      if (GetParam()) RWAL_RETURN_IF_ERROR(file.sync());
      for (int count = 0; count < max_step_count_; ++count) {
        RWAL_ASSIGN_OR_RETURN(const bool has_staged, run_step(queued_batches_));
        if (has_staged) ++staged_step_count_;
      }
      return GetParam() ? Result<void>() : file.sync();
    };
    expect_recovery();
  }

  /// Makes the next large flush stage batches that are never submitted.
  void queue_foreign_batches() {
    std::vector<StorageCommand> commands;
    LogPosition end;
    for (int count = 0; count < 45; ++count) {
      const Batch batch = create_batch(end, std::string(kStagedRecordBytes, 'f'));
      end = batch.get_end();
      if (count < 25) commands.emplace_back(AppendBatch{batch});
      queued_batches_.push_back(batch);
    }
    ASSERT_EQ(store->execute_commands(commands), commands.size());
    ASSERT_GT(staged_step_count_, 0);
  }

  std::vector<Batch> queued_batches_;
  int max_step_count_ = 4;
  int staged_step_count_ = 0;
};

TEST_P(StagingTest, StagedFlushesHoldTheSameLog) {
  for (max_step_count_ = 0; max_step_count_ < 12; max_step_count_ += 11) {
    ASSERT_TRUE(append_batches(kStagedBatchCount, kStagedRecordBytes));
    files.lose_power();
    expect_recovery();
  }
  EXPECT_GT(staged_step_count_, 0);
  EXPECT_EQ(store->get_state().segment_ends.size(), 1);
}

TEST_P(StagingTest, PowerLossAtAnyOperationLeavesATornFlushAndNoDamage) {
  for (uint64_t operation_count = 0;; ++operation_count) {
    SCOPED_TRACE(operation_count);
    files.fail_after(operation_count);
    const bool is_complete = append_batches(kStagedBatchCount, kStagedRecordBytes);
    const BatchIndex durable_index = store->get_state().durable_end.batch_index;
    files.lose_power();
    ASSERT_NO_FATAL_FAILURE(expect_recovery());
    ASSERT_GE(store->get_state().durable_end.batch_index, durable_index);
    // A later flush replaces part of the stale frames.
    ASSERT_TRUE(append_batches(7, kStagedRecordBytes));
    ASSERT_NO_FATAL_FAILURE(expect_recovery());
    if (is_complete) break;
    ASSERT_TRUE(truncate_log(0));
    ASSERT_TRUE(save_snapshot(0));
    prepare_segments();
  }
}

TEST_P(StagingTest, StagedFramesOfOtherBatchesAreReplaced) {
  ASSERT_NO_FATAL_FAILURE(queue_foreign_batches());
  LogPosition end = store->get_state().durable_end;
  // The first frames are the staged ones, and the rest has the same sizes.
  std::vector<StorageCommand> commands;
  for (size_t index = 25; index < 45; ++index) {
    const Batch batch =
        index < 32 ? queued_batches_[index] : create_batch(end, std::string(kStagedRecordBytes, 'n'));
    end = batch.get_end();
    commands.emplace_back(AppendBatch{batch});
  }
  ASSERT_EQ(store->execute_commands(commands), commands.size());
  files.lose_power();
  ASSERT_TRUE(open_store());
  EXPECT_FALSE(store->get_tail_damage());
  EXPECT_EQ(store->get_state().durable_end, end);
}

TEST_P(StagingTest, TruncationDiscardsTheStagedFlush) {
  ASSERT_NO_FATAL_FAILURE(queue_foreign_batches());
  ASSERT_TRUE(truncate_log(0));
  ASSERT_TRUE(append_batches(15, kStagedRecordBytes));
  files.lose_power();
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(SyncsFirst, StagingTest, testing::Bool());

class BlockingSyncFile final : public File {
 public:
  Result<void> read(uint64_t /*offset*/, std::span<char> /*buffer*/) override { return {}; }
  Result<void> write_durably(uint64_t /*offset*/, std::string_view /*bytes*/) override { return {}; }
  Result<void> write_ranges(std::span<const FileWrite> /*writes*/) override { return {}; }
  Result<void> sync() override {
    sync_end.acquire();
    return {};
  }
  Result<uint64_t> get_size() override { return 0; }
  Result<bool> is_linked_as(const std::string& /*name*/) override { return true; }

  std::binary_semaphore sync_end{0};
};

TEST(StagingSyncTest, RepeatsTheStepDuringTheSyncAndReturnsItsError) {
  BlockingSyncFile file;
  int step_count = 0;
  const Result<void> result = sync_while_staging(
      [] { return std::vector<Batch>(2); }, file,
      [&](std::span<const Batch> batches) -> Result<bool> {
        EXPECT_EQ(batches.size(), 2);
        if (++step_count < 3) return step_count == 1;
        file.sync_end.release();
        return make_error(ErrorCode::kIoError, "injected failure of step_count={}", step_count);
      });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kIoError);
  EXPECT_EQ(step_count, 3);
}

}  // namespace
}  // namespace rwal
