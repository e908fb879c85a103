#include <gtest/gtest.h>

#include "storage/log/metadata_files.h"
#include "unit/volume/volume_model.h"

namespace rwal {
namespace {

/// What a primary requires before it admits a commit, and before it appends a checkpoint.
constexpr uint64_t kCommitSpace =
    5 * kSharedSpaceUnitBytes + 2 * kSharedCommitReserveBytes + 2 * kMaxFlushOverheadBytes;
constexpr uint64_t kCheckpointSpace = 4 * kSharedSpaceUnitBytes + 2 * kMaxFlushOverheadBytes;

class VolumeSpaceTest : public testing::Test, protected VolumeModel {
 protected:
  VolumeSpaceTest() : VolumeModel(1, 32 * kMiB) { options.journal_bytes = kMiB; }

  void open_logs(uint64_t count) {
    ASSERT_TRUE(open_volume());
    for (uint64_t id = 1; id <= count; ++id) ASSERT_TRUE(open_log(id));
    ASSERT_TRUE(flush_all());
  }

  bool admits_commit(uint64_t id) { return logs[id].state.get_writable_bytes() >= kCommitSpace; }
  uint64_t get_used_bytes(uint64_t id) { return logs[id].state.capacity_bytes - logs[id].state.free_bytes; }
  uint64_t get_file_bytes() { return files.get_bytes(kVolumeName).size(); }

  void fill_log(uint64_t id) {
    while (admits_commit(id)) {
      append_batch(id, 60'000);
      ASSERT_TRUE(flush_all());
    }
  }

  void trim_log(uint64_t id) {
    const uint64_t index = logs[id].get_submitted().end.batch_index.value;
    save_snapshot(id, index, index);
    ASSERT_TRUE(flush_all());
  }

  void expect_grants_within_file() {
    uint64_t total_bytes = 0;
    for (const auto& [id, log] : logs) total_bytes += get_used_bytes(id) + log.state.get_writable_bytes();
    EXPECT_LE(total_bytes, get_file_bytes());
    EXPECT_LE(get_file_bytes(), options.node_budget);
  }
};

TEST_F(VolumeSpaceTest, GrowsOnlyAheadOfNeed) {
  open_logs(2);
  EXPECT_LT(get_file_bytes(), options.node_budget / 3);
  EXPECT_GE(get_file_bytes(), options.node_budget / 4);
  EXPECT_TRUE(admits_commit(1));
  EXPECT_FALSE(volume->needs_growth() || volume->has_pending_work());
  EXPECT_EQ(volume->flush()->byte_count, 0);
}

TEST_F(VolumeSpaceTest, ALogBudgetIsACapThatLeavesTheControlReserve) {
  ASSERT_TRUE(open_volume());
  ASSERT_TRUE(open_log(1, 4 * kMiB));
  ASSERT_TRUE(flush_all());
  fill_log(1);
  EXPECT_NEAR(get_used_bytes(1), 4 * kMiB, kCommitSpace);
  volume->update_store(logs[1].handle, {LogId{1}, "log-1", "new entry"}, 2 * kMiB);
  ASSERT_TRUE(flush_all());
  EXPECT_FALSE(admits_commit(1));
  EXPECT_GE(logs[1].state.get_writable_bytes(), kCheckpointSpace);
  volume->update_store(logs[1].handle, {LogId{1}, "log-1", "new entry"}, 8 * kMiB);
  ASSERT_TRUE(flush_all());
  EXPECT_TRUE(admits_commit(1));
  ASSERT_TRUE(open_volume());
  EXPECT_EQ(volume->list_stores().at(0).catalog_entry, "new entry");
}

TEST_F(VolumeSpaceTest, OneLogCanUseItsBudgetWithTheDefaultNodeBudget) {
  options = {derive_node_budget(256 * kMiB), 1};
  ASSERT_TRUE(open_volume());
  ASSERT_TRUE(open_log(1, 256 * kMiB));
  EXPECT_EQ(logs[1].state.free_bytes, 256 * kMiB);
}

TEST_F(VolumeSpaceTest, ALowVolumeRequestsTrimsThenCheckpointsAndThenRefusesOnlyTheLargestLog) {
  open_logs(8);
  for (uint64_t id = 2; id <= 8; ++id) append_batch(id, 200'000);
  uint64_t trim_step = 0;
  uint64_t checkpoint_step = 0;
  for (uint64_t step = 1; admits_commit(1); ++step) {
    append_batch(1, 60'000);
    ASSERT_TRUE(flush_all());
    const StorageState& state = logs[1].state;
    if (trim_step == 0 && state.requested_trim_bytes > 0) trim_step = step;
    if (checkpoint_step == 0 && state.free_bytes < state.capacity_bytes / 2) checkpoint_step = step;
    expect_grants_within_file();
  }
  EXPECT_GT(trim_step, 0);
  EXPECT_GT(checkpoint_step, trim_step);
  EXPECT_GT(get_used_bytes(1), options.node_budget / 2);
  EXPECT_GE(logs[1].state.get_writable_bytes(), kCheckpointSpace);
  for (uint64_t id = 2; id <= 8; ++id) {
    // An idle log learns that it should trim.
    EXPECT_GT(logs[id].state.requested_trim_bytes, 0);
    EXPECT_GT(logs[id].state.free_bytes, 2 * kMiB);
    EXPECT_FALSE(logs[id].state.is_file_system_full);
  }
}

TEST_F(VolumeSpaceTest, EveryLogOfAFullVolumeKeepsItsControlReserveAndResumesAfterATrim) {
  open_logs(8);
  for (uint64_t id = 1; id <= 8; ++id) fill_log(id);
  expect_grants_within_file();
  for (const auto& [id, log] : logs) {
    EXPECT_FALSE(admits_commit(id));
    EXPECT_GE(log.state.get_writable_bytes(), kCheckpointSpace);
  }
  trim_log(1);
  for (const auto& [id, log] : logs) EXPECT_TRUE(admits_commit(id)) << id;
  expect_recovery();
}

TEST_F(VolumeSpaceTest, TheGrantFollowsTheLoad) {
  open_logs(2);
  const uint64_t idle_bytes = logs[1].state.get_writable_bytes();
  append_batch(1, 200'000);
  ASSERT_TRUE(flush_once());
  EXPECT_GT(logs[1].state.get_writable_bytes(), idle_bytes + 500'000);
}

TEST_F(VolumeSpaceTest, IdleLogsPinNothingWhileAnotherOverwritesTheVolume) {
  open_logs(21);
  for (uint64_t id = 2; id <= 21; ++id) append_batch(id);
  for (uint64_t byte_count = 0; byte_count < 5 * options.node_budget; byte_count += 400'000) {
    ASSERT_TRUE(admits_commit(1));
    append_batch(1, 400'000);
    ASSERT_TRUE(flush_all());
    if (logs[1].state.requested_trim_bytes > 0) trim_log(1);
    const BatchIndex trimmed_index = logs[1].get_durable().trimmed.batch_index;
    std::erase_if(logs[1].batches, [&](const auto& entry) { return entry.first.first < trimmed_index; });
  }
  expect_grants_within_file();
  expect_power_loss_recovery();
}

TEST_F(VolumeSpaceTest, DeletingInterleavedLogsOfAFullVolumeReturnsTheirSpaceThroughCrashes) {
  open_logs(20);
  for (bool has_space = true; std::exchange(has_space, false);) {
    for (const auto& [id, log] : logs) {
      if (admits_commit(id)) append_batch(id, 20'000);
      has_space |= admits_commit(id);
    }
    ASSERT_TRUE(flush_all());
  }
  for (uint64_t id = 3; id <= 20; ++id) logs.erase(id);
  for (uint64_t crash_count = 0; volume->list_stores().size() > 2; ++crash_count) {
    ASSERT_NO_FATAL_FAILURE(expect_power_loss_recovery());
    files.fail_after(crash_count % 7);
    for (uint64_t id = 3; id <= 20 && !files.has_failed(); ++id) {
      if (id + volume->list_stores().size() < 22) continue;
      volume->delete_store(LogId{id}, {});
      flush_once();
    }
    ASSERT_NO_FATAL_FAILURE(expect_power_loss_recovery());
  }
  fill_log(1);
  EXPECT_GT(get_used_bytes(1), options.node_budget / 2);
  expect_grants_within_file();
}

TEST_F(VolumeSpaceTest, AFullFileSystemRefusesOnlyTheLargestLogUntilItHasSpaceAgain) {
  files.set_capacity(12 * kMiB);
  open_logs(3);
  fill_log(1);
  EXPECT_GT(get_used_bytes(1), 4 * kMiB);
  EXPECT_TRUE(admits_commit(2));
  EXPECT_FALSE(logs[2].state.is_file_system_full);
  ASSERT_NO_FATAL_FAILURE(expect_power_loss_recovery());
  ASSERT_TRUE(flush_all());
  EXPECT_FALSE(admits_commit(1));
  files.set_capacity(UINT64_MAX);
  ASSERT_TRUE(flush_all());
  EXPECT_TRUE(admits_commit(1));
}

TEST_F(VolumeSpaceTest, ACreationWithoutSpaceLeavesNoFileAndCanBeRepeated) {
  files.set_capacity(kMiB / 2);
  EXPECT_EQ(open_volume().error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(files.list_files().value(), std::vector<std::string>{kIdentityName});
  files.set_capacity(UINT64_MAX);
  EXPECT_TRUE(open_volume());
}

TEST_F(VolumeSpaceTest, ALogThatExceedsItsGrantWaitsWithoutTakingThatOfAnother) {
  options.node_budget = 8 * kMiB;
  open_logs(2);
  for (int count = 0; count < 8; ++count) append_batch(1, kMiB);
  ASSERT_TRUE(flush_all());
  EXPECT_GT(logs[1].versions.size(), 1);
  append_batch(2, 100'000);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(logs[2].versions.size(), 1);
  expect_recovery();
}

TEST_F(VolumeSpaceTest, RefusesMoreStoresThanTheBudgetHolds) {
  open_logs(28);
  EXPECT_EQ(volume->open_store(100, {LogId{100}}, kGiB).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(volume->open_store(100, {LogId{1}}, kGiB).error().code, ErrorCode::kAlreadyExists);
  for (const auto& [id, log] : logs) EXPECT_TRUE(admits_commit(id));
}

TEST_F(VolumeSpaceTest, SmallSequentialReadsOfALargeChunkReadItOnce) {
  options.extent_bytes = kMiB;
  open_logs(1);
  for (int count = 0; count < 20; ++count) append_batch(1, 100'000);
  ASSERT_TRUE(flush_all());
  const auto read_log = [this](uint64_t end_index) {
    for (uint64_t index = 1; index <= end_index; ++index) {
      const auto batches = volume->read_batches(logs[1].handle, {BatchIndex{index}, kKiB}).value();
      ASSERT_EQ(batches.size(), 1);
      EXPECT_EQ(batches.front().get_end(), logs[1].get_position(index));
    }
  };
  const uint64_t old_count = files.get_read_count();
  read_log(20);
  EXPECT_LT(files.get_read_count() - old_count, 4);
  truncate_log(1, 10);
  append_batch(1, 100'000);
  ASSERT_TRUE(flush_all());
  read_log(11);
}

TEST_F(VolumeSpaceTest, ABoundedFlushServesSmallLogsFirstAndLargeOnesInTurns) {
  open_logs(4);
  for (int count = 0; count < 12; ++count) {
    for (const uint64_t id : {1, 2, 3}) append_batch(id, 60'000);
  }
  for (int count = 0; count < 6; ++count) {
    append_batch(4);
    ASSERT_TRUE(flush_once(100 * kKiB));
    EXPECT_EQ(logs[4].versions.size(), 1);
    EXPECT_LT(last_flush.byte_count, 200 * kKiB);
  }
  for (const uint64_t id : {1, 2, 3}) EXPECT_EQ(logs[id].state.durable_end.batch_index, BatchIndex{4});
}

TEST_F(VolumeSpaceTest, ALastingBacklogGetsOnlyItsShareWhileOtherLogsCommit) {
  open_logs(2);
  fill_log(1);  // Grows the file.
  trim_log(1);
  const auto count_flushed_batches = [this](bool has_other_commit) {
    while (logs[1].versions.size() < 10) append_batch(1, 60'000);
    if (has_other_commit) append_batch(2);
    EXPECT_TRUE(flush_once(256 * kKiB, 64 * kKiB));
    return 10 - logs[1].versions.size();
  };
  EXPECT_EQ(count_flushed_batches(true), 4);
  for (int count = 0; count < 30; ++count) count_flushed_batches(true);
  EXPECT_EQ(count_flushed_batches(true), 1);
  // A pause refills its bucket, but allows no burst.
  ASSERT_TRUE(flush_all());
  for (int count = 0; count < 30; ++count) {
    append_batch(2);
    ASSERT_TRUE(flush_once(256 * kKiB, 64 * kKiB));
  }
  EXPECT_EQ(count_flushed_batches(true), 1);
  for (int count = 0; count < 150; ++count) {
    probe_disk(2);
    ASSERT_TRUE(flush_all());
  }
  for (int count = 0; count < 30; ++count) EXPECT_EQ(count_flushed_batches(false), 4);
}

TEST_F(VolumeSpaceTest, BackgroundBatchesAreSpreadOverFlushesUntilACommandIsUrgent) {
  open_logs(2);
  const auto append_burst = [this] {
    for (int count = 0; count < 8; ++count) append_batch(1, 60'000, /*is_background=*/true);
  };
  append_burst();
  ASSERT_TRUE(flush_once(kMiB));
  EXPECT_EQ(logs[1].versions.size(), 1);
  append_batch(2);
  ASSERT_TRUE(flush_all());

  append_burst();
  append_batch(2);
  ASSERT_TRUE(flush_once(kMiB));
  EXPECT_EQ(logs[2].versions.size(), 1);
  EXPECT_EQ(logs[1].versions.size(), 7);
  append_batch(1);
  ASSERT_TRUE(flush_once(kMiB));
  EXPECT_EQ(logs[1].versions.size(), 1);
}

TEST_F(VolumeSpaceTest, MostSmallAppendsReportOnlyTheirEndAndStayWithinTheLogBudget) {
  ASSERT_TRUE(open_volume());
  ASSERT_TRUE(open_log(1, 2 * kMiB));
  ASSERT_TRUE(flush_all());
  size_t advance_count = 0;
  size_t flush_count = 0;
  for (; admits_commit(1); ++flush_count) {
    append_batch(1, 300);
    ASSERT_TRUE(flush_once());
    advance_count += last_flush.advances.size();
    const uint64_t stored_bytes = logs[1].get_durable().end.offset;
    ASSERT_GE(get_used_bytes(1), stored_bytes - stored_bytes / 8);
    ASSERT_LE(stored_bytes + logs[1].state.get_writable_bytes(), 2 * kMiB + 8 * kKiB);
  }
  EXPECT_GT(advance_count, flush_count / 2);
}

TEST_F(VolumeSpaceTest, BesideCommitsItTrimsReleasedSpaceAndGrowsFastOnlyForRetainedCommits) {
  open_logs(1);
  const auto append_commits = [this] {
    append_batch(1, 60'000);
    EXPECT_TRUE(flush_once());
    return last_flush.growth_pace;
  };
  for (uint64_t byte_count = 0; byte_count < options.node_budget; byte_count += 60'000) {
    ASSERT_NE(append_commits(), GrowthPace::kFast);
    const uint64_t index = logs[1].get_submitted().end.batch_index.value;
    if (logs[1].state.requested_trim_bytes > 0) save_snapshot(1, index, index);
  }
  for (uint64_t byte_count = 0; byte_count < options.node_budget / 2; byte_count += 60'000) {
    ASSERT_TRUE(admits_commit(1));
    if (append_commits() != GrowthPace::kFast) continue;
    ASSERT_TRUE(volume->grow_file());
  }
}

TEST_F(VolumeSpaceTest, ABurstInManyLogsDoesNotWaitForTheirWriteBacks) {
  options.extent_bytes = 128 * kKiB;
  options.journal_bytes = 8 * kMiB;
  open_logs(20);
  for (int count = 0; count < 20; ++count) {
    for (const auto& [id, log] : logs) append_batch(id, 3'000);
    ASSERT_TRUE(flush_all());
  }
  for (const auto& [id, log] : logs) append_batch(id, 20'000);
  ASSERT_TRUE(flush_once(512 * kKiB));
  for (const auto& [id, log] : logs) EXPECT_EQ(log.versions.size(), 1) << id;
  expect_power_loss_recovery();
}

TEST_F(VolumeSpaceTest, OtherFilesReduceTheBudget) {
  open_logs(2);
  volume->limit_file(16 * kMiB);
  fill_log(1);
  EXPECT_GT(get_used_bytes(1), 8 * kMiB);
  EXPECT_LE(get_file_bytes(), 16 * kMiB);
  EXPECT_FALSE(logs[1].state.is_file_system_full);
  EXPECT_TRUE(admits_commit(2));
}

TEST(ExtentAllocatorTest, TakesAnUnwrittenExtentOnlyForLackOfAPrewrittenOne) {
  ExtentAllocator allocator;
  for (const ExtentNumber extent : {0, 5}) allocator.add_free_extent(extent);
  for (const ExtentNumber extent : {6, 7}) allocator.add_unwritten_extent(extent);
  EXPECT_EQ(allocator.allocate_after(std::array<ExtentNumber, 1>{4}), 5);
  EXPECT_EQ(allocator.allocate_after(std::array<ExtentNumber, 1>{5}), 0);
  EXPECT_EQ(allocator.allocate_extents(allocator.get_free_count()), (std::vector<ExtentNumber>{6, 7}));
}

TEST(SpaceManagerTest, TheGrantsOfManyBackloggedStoresAreBoundedTogether) {
  const VolumeLayout layout{1, 128 * kKiB, kMiB};
  ExtentAllocator allocator;
  SpaceManager space(layout, 8 * kGiB, allocator);
  space.set_extent_count(layout.get_extent_count(8 * kGiB));
  for (ExtentNumber extent = 0; extent < layout.get_extent_count(8 * kGiB); ++extent)
    allocator.add_free_extent(extent);
  VolumeTable table;
  std::vector<SpaceAccount> accounts(250, {kGiB});
  for (StoreNumber number = 1; number <= accounts.size(); ++number) table.stores[number];
  space.measure_table(table);
  for (SpaceAccount& account : accounts) space.raise_grant(account, table.stores[1]);
  uint64_t granted_bytes = 0;
  for (SpaceAccount& account : accounts) {
    space.raise_grant(account, table.stores[1], 4 * kMiB, accounts.size());
    EXPECT_GE(account.granted_count * layout.extent_bytes, 2 * kMiB);
    granted_bytes += account.granted_count * layout.extent_bytes;
  }
  EXPECT_LT(granted_bytes, 768 * kMiB);
}

}  // namespace
}  // namespace rwal
