#include <gtest/gtest.h>

#include "unit/storage/store_model.h"

namespace rwal {
namespace {

/// Fills the budget's 14 segments with flushes of one block.
class FullStoreTest : public testing::Test, public StoreModel {
 protected:
  void fill_store(size_t record_bytes, size_t batch_count = 112) {
    options.reserve = {.min_free_bytes = 12 * kKiB,
                       .initial_free_bytes = 40 * kKiB,
                       .batch_bytes = 12 * kKiB,
                       .max_excess_bytes = 128 * kKiB};
    allowed_extra_bytes = options.reserve.max_excess_bytes;
    ASSERT_TRUE(open_store());
    while (get_end_index() < batch_count) ASSERT_TRUE(append_batches(1, record_bytes));
    ASSERT_TRUE(save_snapshot(batch_count, 3));
  }

  bool append_control_record() {
    const StorageCommand command = AppendBatch{
        create_control_batch(store->get_state().durable_end, TimeResetRecord{std::string(3800, 'x')})};
    return store->execute_commands({&command, 1}).has_value();
  }
};

TEST_F(FullStoreTest, HoldsAsMuchAsStoreWithoutPadding) {
  fill_store(1500);
  while (get_position(get_end_index()).offset < 14 * options.segment_bytes) {
    ASSERT_TRUE(save_snapshot(get_end_index(), 3));
    prepare_segments();
    ASSERT_GE(store->get_state().catch_up_bytes, kBlockBytes);
    ASSERT_TRUE(append_batches(1, 1500));
  }
  expect_batches();
  expect_recovery();
}

TEST_F(FullStoreTest, CompactionLosesNothingAtAnyCrashPoint) {
  fill_store(2500);
  const auto image = files.save_image();
  Result<bool> has_progress = true;
  for (uint64_t operation_count = 0; has_progress.value_or(true) && !HasFailure(); ++operation_count) {
    SCOPED_TRACE(operation_count);
    files.restore_image(image);
    ASSERT_TRUE(open_store());
    files.fail_after(operation_count);
    for (has_progress = true; has_progress.value_or(false);) has_progress = store->prepare_step(kMiB);
    files.lose_power();
    expect_recovery();
  }
  EXPECT_LT(store->get_state().segment_ends.size(), 13);
}

TEST_F(FullStoreTest, RestartsStayWithinBoundAndLeaveMinimumReserve) {
  fill_store(3800);
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    ASSERT_TRUE(open_store());
    for (prepare_segments(); store->get_state().free_bytes > options.reserve.min_free_bytes;
         prepare_segments())
      ASSERT_TRUE(append_control_record());
    EXPECT_EQ(store->get_state().get_writable_bytes(), options.reserve.min_free_bytes);
    ASSERT_LE(files.get_total_bytes(), options.log_budget * 105 / 100 + options.reserve.max_excess_bytes);
  }
}

TEST_F(FullStoreTest, ExtraSegmentsInLogReduceSpaceForCommits) {
  fill_store(3800);
  while (get_end_index() < 128) ASSERT_TRUE(append_batches(1, 3800));
  ASSERT_TRUE(save_snapshot(128, 24));
  EXPECT_EQ(store->get_state().free_bytes, options.segment_bytes - kBlockBytes);
}

TEST_F(FullStoreTest, SmallFlushesDoNotUseUpControlReserve) {
  // Commits are refused before they reach the reserve.
  fill_store(3800, 104);
  options.reserve.control_free_bytes = 20 * kKiB;
  ASSERT_TRUE(open_store());
  for (int flush_count = 0; flush_count < 100; ++flush_count) {
    ASSERT_TRUE(append_batches(1, 10) && save_snapshot(get_end_index(), 3));
    prepare_segments();
    ASSERT_GE(store->get_state().get_writable_bytes(), options.reserve.control_free_bytes);
  }
  expect_recovery();
}

TEST_F(FullStoreTest, ClosesOnlySegmentIfFullFileSystemAdmitsNoCommit) {
  options.reserve.commit_free_bytes = 48 * kKiB;
  ASSERT_TRUE(open_store());
  files.set_capacity(files.get_total_bytes());
  ASSERT_TRUE(append_through(5));
  prepare_segments();
  const StorageCommand probe = ProbeDisk{};
  ASSERT_TRUE(store->execute_commands({&probe, 1}) && save_snapshot(5, 5));
  EXPECT_GE(store->get_state().get_writable_bytes(), options.reserve.commit_free_bytes);
  expect_recovery();
}

}  // namespace
}  // namespace rwal
