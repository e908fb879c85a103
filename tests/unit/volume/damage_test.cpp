#include <gmock/gmock.h>

#include "storage/log/metadata_files.h"
#include "storage/volume/volume_inspection.h"
#include "unit/volume/volume_model.h"

namespace rwal {
namespace {

/// Log 1 has 20 batches in five chunks and a snapshot at batch 10. Log 2 has as many batches.
class VolumeDamageTest : public testing::Test, protected VolumeModel {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_volume());
    for (const uint64_t id : {1, 2}) ASSERT_TRUE(open_log(id));
    for (int count = 0; count < 20; ++count) {
      append_batch(1, 7'000);
      append_batch(2, 7'000);
      ASSERT_TRUE(flush_all());
    }
    save_snapshot(1, 10, 2);
    ASSERT_TRUE(flush_all());
    // Damage to the last flush would count as a torn write.
    probe_disk(1);
    ASSERT_TRUE(flush_all());
  }

  void damage_batch(uint64_t id, uint64_t index) { flip_byte(find_batch(id, index).back() + 200); }
  std::vector<size_t> find_snapshot() { return find_copies(logs[1].get_durable().snapshot_state); }
  std::vector<std::string> list_damage() {
    return find_volume_damage(open_stored_volume(files).value()).value();
  }

  void restart_with_damage() {
    ASSERT_TRUE(open_volume());
    open_log(1);
    ASSERT_TRUE(open_log(2));
    EXPECT_FALSE(logs[2].tail_damage);
    expect_batches(2);
  }
};

TEST_F(VolumeDamageTest, AReadReportsOnlyTheDamagedChunkWhichARepairRestores) {
  damage_batch(1, 6);
  EXPECT_THAT(list_damage(), testing::ElementsAre(testing::HasSubstr("log=log-1 lsn=5 to lsn=8")));
  EXPECT_EQ(volume->read_batches(logs[1].handle, {BatchIndex{3}, kMiB})->back().get_index(), BatchIndex{5});
  EXPECT_EQ(volume->read_batches(logs[1].handle, {BatchIndex{6}}).error().code, ErrorCode::kCorruption);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(logs[1].state.damaged_range, (DamagedRange{logs[1].get_position(4), logs[1].get_position(8)}));
  EXPECT_FALSE(logs[1].state.replay_gap);
  EXPECT_FALSE(logs[2].state.damaged_range);
  EXPECT_EQ(repair_log(1), 1);
  EXPECT_THAT(list_damage(), testing::IsEmpty());
  expect_power_loss_recovery();
}

TEST_F(VolumeDamageTest, TheScrubFindsDamageInEachLogAlsoInPartlyTrimmedAndOpenChunks) {
  append_batch(2, 7'000);
  ASSERT_TRUE(flush_all());
  damage_batch(1, 1);
  damage_batch(1, 20);
  damage_batch(2, 21);
  scrub_volume();
  EXPECT_EQ(logs[1].state.damaged_range->start, logs[1].get_position(2));
  append_batch(2, 7'000);
  EXPECT_EQ(repair_log(1), 2);
  EXPECT_EQ(repair_log(2), 1);
  append_batch(1, 7'000);
  ASSERT_TRUE(flush_all());
  expect_power_loss_recovery();
}

TEST_F(VolumeDamageTest, AReadOfAnExtentThatIsReusedMeanwhileReportsNoDamage) {
  files.interrupt_next_read([this] {
    save_snapshot(1, 16, 16);
    ASSERT_TRUE(flush_all());
    append_batch(2, 500'000);
    ASSERT_TRUE(flush_all());
  });
  EXPECT_EQ(volume->read_batches(logs[1].handle, {BatchIndex{6}}).error().code, ErrorCode::kTrimmed);
  ASSERT_TRUE(flush_all());
  EXPECT_FALSE(logs[1].state.damaged_range);
}

TEST_F(VolumeDamageTest, AnUnreadableBlockCountsAsDamage) {
  files.fail_read_after(0);
  EXPECT_EQ(volume->read_batches(logs[1].handle, {BatchIndex{6}}).error().code, ErrorCode::kIoError);
  EXPECT_EQ(repair_log(1), 1);
}

TEST_F(VolumeDamageTest, BatchesBehindDamageAfterTheSnapshotAreNotAcknowledged) {
  damage_batch(1, 14);
  scrub_volume();
  append_batch(1);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(logs[1].state.replay_gap, (ReplayGap{logs[1].get_position(20), BatchIndex{16}}));
  save_snapshot(1, 16, 2);
  ASSERT_TRUE(flush_all());
  EXPECT_FALSE(logs[1].state.replay_gap);
  restart_with_damage();
  EXPECT_EQ(logs[1].state.durable_end.batch_index, BatchIndex{21});
}

TEST_F(VolumeDamageTest, RefusesACopyFromAnotherLog) {
  damage_batch(1, 6);
  scrub_volume();
  const DamagedRange range = logs[1].state.damaged_range.value();
  volume->repair_range(logs[1].handle, range,
                       logs[2].list_batches(logs[2].get_position(4), logs[2].get_position(8)));
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(logs[1].repair_result->error().code, ErrorCode::kCorruption);
  EXPECT_EQ(logs[1].state.damaged_range, range);
}

TEST_F(VolumeDamageTest, ARepairOfATrimmedChunkFailsAndWritesNothing) {
  damage_batch(1, 6);
  scrub_volume();
  const DamagedRange range = logs[1].state.damaged_range.value();
  volume->repair_range(logs[1].handle, range, logs[1].list_batches(range.start, range.end));
  save_snapshot(1, 12, 12);
  ASSERT_TRUE(flush_all());
  EXPECT_EQ(logs[1].repair_result->error().code, ErrorCode::kTrimmed);
  expect_recovery();
}

TEST_F(VolumeDamageTest, APowerLossDuringARepairLosesNoBatchOfAnotherLog) {
  append_batch(1, 7'000);
  append_batch(2);
  ASSERT_TRUE(flush_all());
  files.fail_read_after(0);
  ASSERT_FALSE(volume->read_batches(logs[1].handle, {BatchIndex{21}}));
  ASSERT_TRUE(flush_once());
  const DamagedRange range = logs[1].state.damaged_range.value();
  volume->repair_range(logs[1].handle, range, logs[1].list_batches(range.start, range.end));
  // The chunk may be overwritten only when the flush that wrote to it is no longer the last one.
  const uint64_t flush_number = read_stored_volume().journal.end.flush_number;
  while (!logs[1].repair_result) ASSERT_TRUE(flush_once());
  EXPECT_EQ(read_stored_volume().journal.end.flush_number, flush_number + 2);
}

TEST_F(VolumeDamageTest, DamageInTheReplayedPartEndsOnlyThatLogAndKeepsItsBytesUntilAChange) {
  damage_batch(1, 15);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_with_damage();
    EXPECT_EQ(logs[1].state.durable_end.batch_index, BatchIndex{14});
    EXPECT_EQ(logs[1].tail_damage.value().commit_batch_index, BatchIndex{10});
    probe_disk(1);
    ASSERT_TRUE(flush_all());
    expect_batches(1);
    EXPECT_EQ(read_stored_volume().table.stores.begin()->second.end.batch_index, BatchIndex{20});
  }
  save_snapshot(1, 12, 2);
  ASSERT_TRUE(flush_all());
  restart_with_damage();
  EXPECT_TRUE(logs[1].tail_damage);
  append_batch(1);
  ASSERT_TRUE(flush_all());
  expect_recovery();
}

TEST_F(VolumeDamageTest, AReadErrorIsNotTheEndOfALog) {
  ASSERT_TRUE(open_volume());
  ASSERT_TRUE(volume->open_store(100, {LogId{2}, "log-2", "entry"}, kGiB));
  ModelLog handler;
  for (uint64_t count = 0; count < 2; ++count) {
    // A read of several chunks is repeated for the first one.
    files.fail_read_after(count);
    handler.recovered = {};
    const Result<void> result = volume->replay_store(100, handler);
    EXPECT_TRUE(!result || handler.recovered.end == logs[2].get_durable().end);
  }
}

TEST_F(VolumeDamageTest, OneDamagedCopyOfASnapshotLosesNothingAndRequestsAnother) {
  flip_byte(find_snapshot().front());
  EXPECT_EQ(list_damage().size(), 1);
  scrub_volume();
  EXPECT_TRUE(logs[1].state.needs_snapshot);
  ASSERT_TRUE(open_volume());
  EXPECT_TRUE(open_log(1));
  EXPECT_TRUE(logs[1].state.needs_snapshot);
  save_snapshot(1, 10, 2);
  ASSERT_TRUE(flush_all());
  EXPECT_FALSE(logs[1].state.needs_snapshot);
  expect_recovery();
}

TEST_F(VolumeDamageTest, ALostSnapshotLeavesAnEmptyLogWithTailDamage) {
  for (const size_t offset : find_snapshot()) flip_byte(offset);
  restart_with_damage();
  EXPECT_EQ(logs[1].state.durable_end, LogPosition{});
  EXPECT_EQ(logs[1].tail_damage.value().commit_batch_index, BatchIndex{10});
  save_snapshot(1, 30, 25);
  append_batch(1);
  ASSERT_TRUE(flush_all());
  expect_recovery();
}

TEST_F(VolumeDamageTest, SurvivesOneDamagedCopyOfTheSuperblockAndOfTheTable) {
  for (size_t index = 0; index < 2; ++index) {
    const RecoveredVolume stored = read_stored_volume();
    const MirroredBlob& table = stored.superblocks[0]->table;
    flip_byte(index * kSuperblockBytes + 20);
    flip_byte(
        stored.layout.map_range(table.extents, index * round_up_to_block(table.byte_count), 1)[0].offset);
    EXPECT_EQ(list_damage().size(), 2);
    ASSERT_NO_FATAL_FAILURE(expect_recovery());
    EXPECT_THAT(list_damage(), testing::IsEmpty());
  }
}

TEST_F(VolumeDamageTest, RefusesAVolumeWithoutAnIntactTable) {
  const RecoveredVolume stored = read_stored_volume();
  const MirroredBlob& table = stored.superblocks[0]->table;
  for (const uint64_t offset : {uint64_t{0}, round_up_to_block(table.byte_count)})
    flip_byte(stored.layout.map_range(table.extents, offset, 1)[0].offset);
  const MemoryFileSystem::Image image = files.save_image();
  EXPECT_THAT(open_volume().error().message, testing::HasSubstr("cannot read the allocation table"));
  EXPECT_TRUE(files.save_image() == image);
}

TEST_F(VolumeDamageTest, ACheckpointReplacesDamagedMetadataWhileTheNodeRuns) {
  append_batch(2);
  ASSERT_TRUE(flush_all());
  std::string& content = files.get_bytes(kVolumeName);
  std::fill_n(content.begin(), read_stored_volume().layout.get_extent_offset(0), '\0');
  volume->request_checkpoint();
  ASSERT_TRUE(flush_all());
  expect_power_loss_recovery();
}

TEST_F(VolumeDamageTest, AFileThatWasShortenedShowsAsDamage) {
  append_batch(1, 100'000);
  ASSERT_TRUE(flush_all());
  probe_disk(1);
  ASSERT_TRUE(flush_all());
  const RecoveredVolume stored = read_stored_volume();
  files.get_bytes(kVolumeName).resize(stored.layout.get_extent_offset(stored.list_used_extents().back() - 1));
  restart_with_damage();
  EXPECT_TRUE(logs[1].tail_damage);
}

TEST_F(VolumeDamageTest, AFlushFailsIfTheFileWasDeletedOrShortened) {
  files.get_bytes(kVolumeName).resize(files.get_bytes(kVolumeName).size() - kBlockBytes);
  append_batch(1);
  EXPECT_THAT(volume->flush().error().message, testing::HasSubstr("shortened"));
  ASSERT_NO_FATAL_FAILURE(expect_recovery());
  files.delete_file(kVolumeName);
  append_batch(1);
  EXPECT_THAT(volume->flush().error().message, testing::HasSubstr("deleted"));
}

TEST_F(VolumeDamageTest, AFailedSyncIsFatalEvenIfItReportsNoSpace) {
  append_batch(1);
  files.fail_after(1, ErrorCode::kNoSpace);
  EXPECT_EQ(volume->flush().error().code, ErrorCode::kIoError);
  expect_power_loss_recovery();
}

TEST_F(VolumeDamageTest, RefusesAVolumeOfALaterRelease) {
  std::string& content = files.get_bytes(kVolumeName);
  const std::string body = encode_value(kVolumeFormatVersion + 1);
  const std::string envelope = encode_value(compute_crc32c(body)) + encode_value(body);
  content.replace(0, envelope.size(), envelope);
  EXPECT_EQ(open_volume().error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(VolumeDamageTest, LocatesBatchesInExtentsAndInTheJournal) {
  append_batch(1);
  ASSERT_TRUE(flush_all());
  const StoredVolume stored = open_stored_volume(files).value();
  const StoreNumber number = stored.find_store("log-1").value();
  for (const uint64_t index : {3, 12, 21})
    EXPECT_EQ(locate_batch(stored, number, Lsn{index})->offset, find_batch(1, index).back());
  EXPECT_EQ(locate_batch(stored, number, Lsn{2}).error().code, ErrorCode::kTrimmed);
  EXPECT_EQ(locate_batch(stored, number, Lsn{22}).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(stored.find_store("log-3").error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace rwal
