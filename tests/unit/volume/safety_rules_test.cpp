#include <gtest/gtest.h>

#include "storage/log/log_store.h"
#include "unit/volume/volume_model.h"

// Each test fails without one rule of docs/disk-format.md#rules-of-the-volume.

namespace rwal {
namespace {

constexpr size_t kDirectBytes = 6'000;

class VolumeRulesTest : public testing::Test, protected VolumeModel {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_volume());
    for (const uint64_t id : {1, 2, 3}) ASSERT_TRUE(open_log(id));
    ASSERT_TRUE(flush_all());
  }

  std::string& get_file() { return files.get_bytes(kVolumeName); }
  uint64_t get_end_index(uint64_t id) { return logs[id].state.durable_end.batch_index.value; }

  /// Returns the offsets of the blocks in which the file differs from `old_content`.
  std::vector<size_t> list_changed_blocks(const std::string& old_content) {
    std::vector<size_t> offsets;
    for (size_t offset = 0; offset < old_content.size(); offset += kBlockBytes) {
      if (get_file().compare(offset, kBlockBytes, old_content, offset, kBlockBytes) != 0)
        offsets.push_back(offset);
    }
    return offsets;
  }

  /// Runs the next flush as if the process had ended before it reported the result.
  void flush_without_report() { ASSERT_TRUE(volume->flush()); }

  /// Undoes the next flush's write to the journal, as a power loss can.
  void flush_without_journal_entry() {
    const JournalLayout journal = read_stored_volume().layout.get_journal();
    const std::string ring = get_file().substr(journal.file_offset, journal.ring_bytes);
    flush_without_report();
    get_file().replace(journal.file_offset, journal.ring_bytes, ring);
  }
};

TEST_F(VolumeRulesTest, SmallBatchesOfAllLogsShareOneWriteAndOneSync) {
  for (const uint64_t id : {1, 2, 3}) append_batch(id);
  files.fail_after(2);
  ASSERT_TRUE(flush_once());
  EXPECT_EQ(last_flush.byte_count, kBlockBytes);
  EXPECT_EQ(last_flush.stores.size(), 3);
  expect_power_loss_recovery();
}

TEST_F(VolumeRulesTest, TakesEachIncompleteSubsetOfTheLastFlushForATornTail) {
  const std::string old_content = get_file();
  append_batch(1, kDirectBytes);
  append_batch(2, kDirectBytes);
  append_batch(3);
  flush_without_report();
  const MemoryFileSystem::Image image = files.save_image();
  const std::vector<size_t> offsets = list_changed_blocks(old_content);
  ASSERT_EQ(offsets.size(), 5);
  for (unsigned lost_mask = 1; lost_mask < 32; ++lost_mask) {
    files.restore_image(image);
    for (size_t index = 0; index < offsets.size(); ++index) {
      if ((lost_mask >> index & 1U) != 0)
        get_file().replace(offsets[index], kBlockBytes, old_content, offsets[index], kBlockBytes);
    }
    ASSERT_NO_FATAL_FAILURE(expect_recovery());
    for (const uint64_t id : {1, 2, 3}) EXPECT_EQ(get_end_index(id), 0);
  }
}

TEST_F(VolumeRulesTest, NeverWritesToABlockWithAcknowledgedBatches) {
  for (int count = 0; count < 20; ++count) {
    const std::string old_content = get_file();
    append_batch(1, count % 3 == 0 ? 100 : kDirectBytes);
    ASSERT_TRUE(flush_once());
    for (const size_t offset : list_changed_blocks(old_content)) {
      if (offset < read_stored_volume().layout.get_extent_offset(16)) continue;  // Tables were there.
      EXPECT_EQ(old_content.substr(offset, kBlockBytes), std::string(kBlockBytes, '\0'));
    }
  }
}

TEST_F(VolumeRulesTest, AnotherLogCannotTakeAnExtentThatWasAcknowledgedInItsFirstFlush) {
  append_batch(1, 40'000);
  ASSERT_TRUE(flush_once());
  ASSERT_NO_FATAL_FAILURE(expect_power_loss_recovery());
  append_batch(2, 100'000);
  ASSERT_TRUE(flush_all());
  expect_batches(1);
}

TEST_F(VolumeRulesTest, ReusesAnExtentOnlyAfterTheFlushThatFollowsItsRelease) {
  append_batch(1, 60'000);
  save_snapshot(1, 1, 1);
  ASSERT_TRUE(flush_once());
  ASSERT_EQ(get_end_index(1), 1);
  append_batch(2, 100'000);
  flush_without_journal_entry();
  expect_recovery();
}

TEST_F(VolumeRulesTest, OnlyWritesToExtentsOverlapThePreviousSync) {
  append_batch(1);
  ASSERT_TRUE(overlap_flush());
  const std::string old_content = get_file();
  append_batch(1, kDirectBytes);
  append_batch(2);
  volume->request_checkpoint();
  ASSERT_TRUE(volume->prepare_flush({}));
  const size_t offset = round_down_to_block(find_batch(1, 2).at(0));
  EXPECT_EQ(list_changed_blocks(old_content), (std::vector{offset, offset + kBlockBytes}));
  expect_power_loss_recovery();
}

TEST_F(VolumeRulesTest, AnOverlappingWriteNeverReachesAnExtentThatARecoveryVerifies) {
  append_batch(1, 60'000);
  save_snapshot(1, 1, 1);
  ASSERT_TRUE(flush_once());
  const JournalLayout journal = read_stored_volume().layout.get_journal();
  const std::string ring = get_file().substr(journal.file_offset, journal.ring_bytes);
  append_batch(3);
  ASSERT_TRUE(overlap_flush());
  append_batch(2, 100'000);
  ASSERT_TRUE(volume->prepare_flush({}));
  get_file().replace(journal.file_offset, journal.ring_bytes, ring);
  expect_recovery();
}

TEST_F(VolumeRulesTest, AFlushThatNeedsTheExtentsOfTheSyncingOneWritesNothingBeforeThatEnds) {
  append_batch(1, 500'000);
  ASSERT_TRUE(flush_all());
  save_snapshot(1, 1, 1);
  ASSERT_TRUE(flush_once());
  for (const uint64_t id : {1, 3}) close_log(id);  // This returns their grants.
  append_batch(2);
  ASSERT_TRUE(overlap_flush());
  const std::string old_content = get_file();
  for (size_t count = 0; count < old_content.size() / 15'000; ++count) append_batch(2, 15'000);
  ASSERT_TRUE(volume->prepare_flush({64 * kMiB}));
  EXPECT_TRUE(list_changed_blocks(old_content).empty());
  ASSERT_TRUE(finish_flush() && volume->start_flush(/*is_asynchronous=*/true) && finish_flush());
  EXPECT_GT(get_end_index(2), 1);
  expect_power_loss_recovery();
}

TEST_F(VolumeRulesTest, ReadsOmitTheBatchesOfAFlushThatSyncs) {
  for (const size_t record_bytes : {size_t{100}, kDirectBytes}) {
    append_batch(1, record_bytes);
    ASSERT_TRUE(flush_once());
    append_batch(1, record_bytes);
    ASSERT_TRUE(overlap_flush());
    ASSERT_NO_FATAL_FAILURE(expect_batches(1));
    ASSERT_TRUE(finish_flush());
    ASSERT_NO_FATAL_FAILURE(expect_batches(1));
  }
  EXPECT_EQ(get_end_index(1), 4);
}

TEST_F(VolumeRulesTest, EntriesOfAnEarlierPassOfTheJournalDoNotValidate) {
  // Each entry takes one block, so the next one would be where an old one still is.
  for (int count = 0; count < 150; ++count) {
    append_batch(1);
    if (count % 10 == 9) truncate_log(1, logs[1].get_submitted().end.batch_index.value - 5);
    ASSERT_TRUE(flush_all());
  }
  expect_recovery();
}

TEST_F(VolumeRulesTest, ARunOfTheSameLogAtTheSamePlaceDoesNotValidateAgain) {
  const auto fill_chunk = [this] {
    append_batch(1, 15'000);
    append_batch(1, 15'000);
    ASSERT_TRUE(flush_all());
  };
  fill_chunk();
  const size_t offset = round_down_to_block(find_batch(1, 1).back());
  const std::string old_blocks = get_file().substr(offset, 32 * kKiB);
  truncate_log(1, 0);
  ASSERT_TRUE(flush_all());
  append_batch(1, 15'000);
  ASSERT_TRUE(flush_all());
  append_batch(1, 15'000);
  probe_disk(2);
  ASSERT_TRUE(flush_all());
  ASSERT_EQ(round_down_to_block(find_batch(1, 1).back()), offset);
  // A disk loses the write. With its last batch damaged too, only the run's header tells the old chunk from
  // the new.
  get_file().replace(offset, 16 * kKiB, old_blocks, 0, 16 * kKiB);
  EXPECT_FALSE(volume->read_batches(logs[1].handle, {BatchIndex{1}}));
}

TEST_F(VolumeRulesTest, ReleasesTheJournalOnlyAfterTheWriteBackOfIdleAndClosedLogs) {
  // Their write-backs take more flushes than the table does.
  for (const uint64_t id : {4, 5, 6, 7}) ASSERT_TRUE(open_log(id));
  for (const uint64_t id : {1, 2, 4, 5, 6, 7}) append_batch(id);
  ASSERT_TRUE(flush_all());
  close_log(2);
  for (int count = 0; count < 200; ++count) {
    append_batch(3, 3'000);
    // The share for write-backs is one store in each flush.
    ASSERT_TRUE(flush_once(kBlockBytes));
    const RecoveredVolume stored = read_stored_volume();
    for (const auto& [number, store] : stored.table.stores)
      ASSERT_EQ(store.end, logs[store.description.log_id.value].get_durable().end) << count;
  }
  expect_recovery();
}

TEST_F(VolumeRulesTest, ADirectWriteHoldsTheBatchesThatWereOnlyInTheJournal) {
  append_batch(1);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(find_batch(1, 1).size(), 1);
  append_batch(1, kDirectBytes);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(find_batch(1, 1).size(), 2);
  EXPECT_EQ(find_batch(1, 2).size(), 1);
  expect_recovery();
}

TEST_F(VolumeRulesTest, ReplayCrossesNoTruncationReseedOrDeletion) {
  for (const uint64_t id : {1, 2, 3, 1, 2, 3}) append_batch(id);
  ASSERT_TRUE(flush_all());
  truncate_log(1, 1);
  append_batch(1, kDirectBytes);
  save_snapshot(2, 9, 8);
  close_log(3);
  volume->delete_store(LogId{3}, {{"removed-3", "epoch 7"}});
  logs.erase(3);
  ASSERT_TRUE(open_log(3));
  ASSERT_TRUE(flush_once());
  EXPECT_EQ(last_flush.change_count, 1);
  ASSERT_TRUE(flush_all());
  ASSERT_NO_FATAL_FAILURE(expect_power_loss_recovery());
  EXPECT_EQ(get_end_index(1), 2);
  EXPECT_EQ(get_end_index(2), 8);
  EXPECT_EQ(get_end_index(3), 0);
  EXPECT_EQ(read_stored_volume().table.stores.size(), 3);
  EXPECT_EQ(volume->get_properties(), (VolumeProperties{{"removed-3", "epoch 7"}}));
}

TEST_F(VolumeRulesTest, ASnapshotWritesBackTheBatchesThatItCovers) {
  for (int count = 0; count < 3; ++count) append_batch(1);
  ASSERT_TRUE(flush_all());
  save_snapshot(1, 2, 1);
  ASSERT_TRUE(flush_once());
  EXPECT_EQ(read_stored_volume().table.stores.begin()->second.written_end, logs[1].get_position(3));
  expect_recovery();
}

TEST_F(VolumeRulesTest, ReadsFindBatchesThatAwaitTheirWriteBack) {
  append_batch(1, kDirectBytes);
  ASSERT_TRUE(flush_all());
  append_batch(1);
  append_batch(1);
  ASSERT_TRUE(flush_all());
  ASSERT_EQ(find_batch(1, 3).size(), 1);
  expect_batches(1);
  EXPECT_EQ(volume->read_batches(logs[1].handle, {Lsn{3}})->front().get_index(), BatchIndex{3});
}

TEST_F(VolumeRulesTest, ADamagedJournalEntryShortensOnlyTheStoresWhoseBatchesHaveNoOtherCopy) {
  ASSERT_TRUE(open_log(4));
  append_batch(1);
  append_batch(2);
  append_batch(3, 40'000);
  append_batch(4, kDirectBytes);
  save_snapshot(4, 1, 1);
  volume->save_properties({{"key", "value"}});
  ASSERT_TRUE(flush_all());
  append_batch(1);
  append_batch(2, kDirectBytes);
  append_batch(3, 100'000);
  append_batch(4);
  ASSERT_TRUE(flush_all());
  flip_byte(find_batch(1, 1).front());
  ASSERT_TRUE(open_volume());
  EXPECT_FALSE(open_log(1));
  EXPECT_TRUE(logs[1].tail_damage);
  EXPECT_EQ(get_end_index(1), 0);
  for (const uint64_t id : {2, 3, 4, 5}) {
    EXPECT_TRUE(open_log(id));
    EXPECT_FALSE(logs[id].tail_damage) << id;
    expect_batches(id);
  }
  EXPECT_EQ(volume->get_properties(), (VolumeProperties{{"key", "value"}}));
  append_batch(1);
  ASSERT_TRUE(flush_all());
  expect_power_loss_recovery();
}

TEST_F(VolumeRulesTest, DamageToConsecutiveEntriesIsReportedForEveryStoreUntilItsNextBatch) {
  append_batch(1);
  ASSERT_TRUE(flush_all());
  ASSERT_TRUE(open_log(4));
  append_batch(2);
  append_batch(4);
  ASSERT_TRUE(flush_all());
  append_batch(3);
  ASSERT_TRUE(flush_all());
  save_snapshot(1, 1, 0);
  ASSERT_TRUE(flush_all());
  flip_byte(find_batch(2, 1).front());
  flip_byte(find_batch(3, 1).front());
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(open_volume());
    for (const uint64_t id : {1, 2, 3, 4}) {
      open_log(id);
      EXPECT_TRUE(logs[id].tail_damage) << id;
    }
    ASSERT_TRUE(flush_all());
    EXPECT_EQ(logs[1].tail_damage->commit_batch_index, BatchIndex{1});
  }
  for (const uint64_t id : {1, 2, 3, 4}) append_batch(id);
  ASSERT_TRUE(flush_all());
  expect_recovery();
}

TEST(VolumeVersionTest, RaisesTheIdentityBeforeItCreatesTheVolume) {
  for (uint64_t operation_count = 0;; ++operation_count) {
    VolumeModel model(operation_count);
    ASSERT_TRUE(write_identity(model.files, {LogId{9}, kMiB}));
    model.files.fail_after(operation_count);
    const bool is_open = model.open_volume().has_value();
    model.files.lose_power();
    EXPECT_EQ(read_identity(model.files).value(), (StoreIdentity{LogId{9}, kMiB}));
    if (Volume::exists(model.files).value()) {
      EXPECT_EQ(read_directory_version(model.files).value(), kVolumeDirectoryVersion);
    }
    if (is_open) break;
  }
  EXPECT_FALSE(check_storage_version(kVolumeDirectoryVersion));
}

TEST(VolumeVersionTest, TheInitialLogNeverLowersOrRemovesTheIdentity) {
  VolumeModel model;
  ASSERT_TRUE(model.open_volume());
  EXPECT_EQ(read_identity(model.files).value(), std::nullopt);
  ModelLog handler;
  const auto store = LogStore::open(model.files, {LogId{9}, kMiB, 32 * kKiB}, handler).value();
  EXPECT_EQ(read_directory_version(model.files).value(), kVolumeDirectoryVersion);
  model.files.delete_file(kIdentityName);
  ASSERT_TRUE(store->scrub_step());
  EXPECT_EQ(read_directory_version(model.files).value(), kVolumeDirectoryVersion);
  ASSERT_TRUE(remove_log_files(model.files));
  EXPECT_EQ(read_directory_version(model.files).value(), kVolumeDirectoryVersion);
  EXPECT_EQ(read_identity(model.files).value(), std::nullopt);
}

}  // namespace
}  // namespace rwal
