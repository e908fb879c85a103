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

/// The parameter is the record size with which the log is filled.
class ControlReserveTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(RecordSizes, ControlReserveTest, testing::Values(3800, 3900));

TEST_P(ControlReserveTest, LastsUntilCompactionWithProportionsOfDefaultBudget) {
  constexpr uint64_t kUnitBytes = 32 * kKiB;
  StoreModel model(/*seed=*/1, /*segment_bytes=*/4 * kUnitBytes);
  // The bound allows three extra segments.
  model.options.reserve = {.min_free_bytes = 3 * kUnitBytes / 2,
                           .batch_bytes = kUnitBytes,
                           .max_excess_bytes = 11 * kUnitBytes,
                           .control_free_bytes = 9 * kUnitBytes / 2};
  ASSERT_TRUE(model.open_store());
  while (model.store->get_state().free_bytes > 5 * kUnitBytes)
    ASSERT_TRUE(model.append_batches(1, GetParam()));
  for (int flush_count = 0; flush_count < 200; ++flush_count) {
    ASSERT_TRUE(model.append_batches(1, 500) && model.save_snapshot(model.get_end_index()));
    model.prepare_segments();
    ASSERT_GT(model.store->get_state().get_writable_bytes(), 4 * kUnitBytes) << flush_count;
  }
}

TEST_F(FullStoreTest, OffersExcessSpaceAboveLoweredBudgetOnlyIfNoCompactionCanMakeRoom) {
  fill_store(2500);
  options.log_budget /= 2;
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->get_state().excess_catch_up_bytes, 0);
  while (get_end_index() < 200) {
    prepare_segments();
    const StorageState state = store->get_state();
    ASSERT_GE(std::max(state.catch_up_bytes, state.excess_catch_up_bytes), options.reserve.batch_bytes);
    ASSERT_TRUE(append_batches(1, 2500) && save_snapshot(get_end_index(), 3));
  }
}

TEST_F(FullStoreTest, OffersExcessSpaceAboveLoweredBudgetIfUnrecoveredTailPreventsCompaction) {
  fill_store(1500);
  files.get_bytes(format_segment_name(13))[kBlockBytes + kFrameHeaderSize] ^= 1;
  options.log_budget /= 2;
  ASSERT_TRUE(open_store() && store->get_tail_damage());
  prepare_segments();
  EXPECT_GE(store->get_state().excess_catch_up_bytes, options.reserve.batch_bytes);
}

}  // namespace
}  // namespace rwal
