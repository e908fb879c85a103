#include <gtest/gtest.h>

#include <algorithm>

#include "unit/storage/store_model.h"

namespace rwal {
namespace {

constexpr uint64_t kMinFreeBytes = 40 * kKiB;
/// Each flush takes one block, and the default budget has 14 segments of 8 blocks.
constexpr size_t kFullIndex = 112;

class SpaceReserveTest : public testing::Test, public StoreModel {
 protected:
  StorageState get_prepared_state() {
    prepare_segments();
    return store->get_state();
  }
};

TEST_F(SpaceReserveTest, KeepsMinimumBeyondTheBudgetAndRemovesExtraFilesAfterRecycling) {
  options.reserve = {.min_free_bytes = kMinFreeBytes};
  ASSERT_TRUE(open_store() && append_through(1));
  EXPECT_EQ(get_prepared_state().extra_free_bytes, 0);
  const uint64_t budget_bytes = files.get_total_bytes();
  ASSERT_TRUE(append_through(kFullIndex));
  while (get_end_index() < 2 * kFullIndex) {
    const StorageState state = get_prepared_state();
    ASSERT_EQ(state.get_writable_bytes(), kMinFreeBytes);
    ASSERT_EQ(state.extra_free_bytes, kMinFreeBytes);
    ASSERT_TRUE(append_batches(1));
  }
  allowed_extra_bytes = kFullIndex * kBlockBytes + kMinFreeBytes;
  expect_recovery();
  allowed_extra_bytes = 0;
  while (get_end_index() < 4 * kFullIndex)
    ASSERT_TRUE(save_snapshot(get_end_index(), get_end_index()) && append_batches(1));
  EXPECT_EQ(get_prepared_state().extra_free_bytes, 0);
  EXPECT_EQ(files.get_total_bytes(), budget_bytes);
  expect_recovery();
}

TEST_F(SpaceReserveTest, OpenRemovesTheFileOfAnInterruptedRepair) {
  ASSERT_TRUE(open_store() && append_through(1));
  ASSERT_TRUE(files.open_file("segment.repair"));
  ASSERT_TRUE(open_store());
  EXPECT_EQ(std::ranges::count(files.list_files().value(), "segment.repair"), 0);
}

TEST_F(SpaceReserveTest, InitialReserveOfLoweredBudgetShrinksToTheMinimum) {
  ASSERT_TRUE(open_store() && append_through(100));
  options.log_budget /= 2;
  allowed_extra_bytes = options.log_budget + 2 * options.segment_bytes;
  options.reserve = {.min_free_bytes = kMinFreeBytes, .initial_free_bytes = kMinFreeBytes + 10 * kBlockBytes};
  ASSERT_TRUE(open_store());
  for (uint64_t flush_count = 0; flush_count < 20; ++flush_count) {
    ASSERT_EQ(get_prepared_state().get_writable_bytes(),
              kMinFreeBytes + subtract_saturating(10, flush_count) * kBlockBytes);
    ASSERT_TRUE(append_batches(1));
  }
  expect_recovery();
}

TEST_F(SpaceReserveTest, ReportsOnlyExistingSpaceOnFullFileSystem) {
  options.reserve = {.min_free_bytes = kMinFreeBytes};
  ASSERT_TRUE(open_store() && append_through(1));
  prepare_segments();
  files.set_capacity(files.get_total_bytes());
  ASSERT_TRUE(append_through(kFullIndex - 3));
  EXPECT_EQ(get_prepared_state().free_bytes, 2 * kBlockBytes);
  EXPECT_TRUE(get_prepared_state().is_file_system_full);
  ASSERT_TRUE(save_snapshot(80, 80));
  EXPECT_FALSE(get_prepared_state().is_file_system_full);
}

/// Fails each `open_file` while `lacks_descriptors` is set.
struct DescriptorLimitedFileSystem : FileSystem {
  Result<std::shared_ptr<File>> open_file(const std::string& name) override {
    if (lacks_descriptors) return make_error(ErrorCode::kOverloaded, "injected EMFILE");
    return files.open_file(name);
  }
  Result<std::vector<std::string>> list_files() override { return files.list_files(); }
  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    return files.rename_file(old_name, new_name);
  }
  Result<void> remove_file(const std::string& name) override { return files.remove_file(name); }
  Result<void> sync_directory() override { return files.sync_directory(); }

  MemoryFileSystem files{1};
  bool lacks_descriptors = false;
};

TEST(SegmentPoolTest, ReportsLackOfDescriptorsInsteadOfFullFileSystem) {
  DescriptorLimitedFileSystem files;
  SegmentPool pool(files, 32 * kKiB, /*file_count=*/2);
  ASSERT_TRUE(pool.add_unused_files({}));
  for (const bool lacks_descriptors : {true, false}) {
    files.lacks_descriptors = lacks_descriptors;
    EXPECT_EQ(pool.prepare_step(kMiB).value(), !lacks_descriptors);
    StorageState state;
    pool.describe_space(state);
    EXPECT_FALSE(state.is_file_system_full);
    EXPECT_EQ(state.lacks_descriptors, lacks_descriptors);
    EXPECT_EQ(state.capacity_bytes, 64 * kKiB);
  }
}

}  // namespace
}  // namespace rwal
