#include <gtest/gtest.h>

#include "unit/storage/store_model.h"

namespace rwal {
namespace {

class DetachedFileTest : public testing::Test, protected StoreModel {
 protected:
  DetachedFileTest() {
    expect_recovery();
    prepare_segments();
  }

  void replace_files_by_copies() { files.restore_image(files.save_image()); }
};

TEST_F(DetachedFileTest, FlushAfterReplacementIsRecoveredWithoutScrub) {
  ASSERT_TRUE(append_through(10));
  replace_files_by_copies();
  ASSERT_TRUE(append_through(30));
  expect_recovery();
}

TEST_F(DetachedFileTest, SnapshotAfterReplacementIsRecoveredWithoutScrub) {
  ASSERT_TRUE(append_through(20));
  replace_files_by_copies();
  ASSERT_TRUE(save_snapshot(20, 10));
  expect_recovery();
}

TEST_F(DetachedFileTest, ScrubRepairsFilesThatOlderCopiesReplaced) {
  ASSERT_TRUE(append_through(3));
  const auto image = files.save_image();
  ASSERT_TRUE(append_through(6) && save_snapshot(6));
  files.restore_image(image);
  scrub_log();
  ASSERT_TRUE(store->get_state().damaged_range);
  ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, NextScrubStepFindsSegmentThatOlderCopyOverwrote) {
  ASSERT_TRUE(append_through(42));
  const auto image = files.save_image();
  ASSERT_TRUE(append_through(43) && store->scrub_step());
  for (const auto& [name, bytes] : image) files.get_bytes(name) = bytes;
  ASSERT_TRUE(store->scrub_step() && append_through(44));
  ASSERT_TRUE(store->get_state().damaged_range);
  ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, NextScrubStepFindsAllSegmentsThatOlderCopiesOverwrote) {
  ASSERT_TRUE(append_through(42));
  const auto image = files.save_image();
  ASSERT_TRUE(append_through(70) && store->scrub_step());
  for (const auto& [name, bytes] : image) files.get_bytes(name) = bytes;
  ASSERT_TRUE(store->scrub_step() && append_through(71));
  while (store->get_state().damaged_range) ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, OverwrittenSnapshotMakesScrubStepFindSegmentBeforeIntactOne) {
  ASSERT_TRUE(append_through(42));
  const auto image = files.save_image();
  ASSERT_TRUE(append_through(70) && save_snapshot(10) && store->scrub_step());
  for (const auto& [name, bytes] : image) {
    if (name != format_segment_name(8)) files.get_bytes(name) = bytes;
  }
  ASSERT_TRUE(store->scrub_step());
  ASSERT_FALSE(store->get_state().is_current_segment_damaged);
  while (store->get_state().damaged_range) ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, NextScrubStepRewritesOverwrittenOrShortenedSnapshot) {
  ASSERT_TRUE(append_through(60) && save_snapshot(10) && save_snapshot(11));
  const auto image = files.save_image();
  for (const bool is_shortened : {false, true}) {
    ASSERT_TRUE(save_snapshot(get_applied_index() + 10, get_trimmed_index() + 10) && store->scrub_step());
    for (const auto& [name, bytes] : image) {
      if (name.starts_with("snapshot")) files.get_bytes(name) = is_shortened ? "" : bytes;
    }
    ASSERT_TRUE(store->scrub_step());
    expect_recovery();
  }
}

TEST_F(DetachedFileTest, FlushLeavesDeletedSegmentWithoutScrub) {
  ASSERT_TRUE(append_through(3));
  files.delete_file(format_segment_name(0));
  ASSERT_TRUE(append_through(4));
  ASSERT_EQ(store->get_state().damaged_range, (DamagedRange{get_position(0), get_position(3)}));
  ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, FlushSkipsShortenedUnusedSegment) {
  files.get_bytes(format_segment_name(1)).resize(options.segment_bytes - kBlockBytes);
  ASSERT_TRUE(append_through(10));
  expect_recovery();
}

TEST_F(DetachedFileTest, RepairsLastSegmentOfLogThatIsIdleSinceItsStart) {
  ASSERT_TRUE(append_through(3));
  expect_recovery();
  files.get_bytes(format_segment_name(0))[kFrameHeaderSize + 50] ^= 1;
  scrub_log();
  ASSERT_TRUE(store->get_state().damaged_range);
  ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, ReportsAndRepairsLastSegmentOfFullLog) {
  options.reserve = {.min_free_bytes = kBlockBytes};
  allowed_extra_bytes = 2 * options.segment_bytes;
  expect_recovery();
  ASSERT_TRUE(append_through(107));
  for (uint64_t file_number = 0; file_number < 14; ++file_number) {
    std::string& bytes = files.get_bytes(format_segment_name(file_number));
    if (parse_frame_header(bytes, 0)->start == get_position(104)) bytes[kFrameHeaderSize + 50] ^= 1;
  }
  scrub_log();
  EXPECT_TRUE(store->get_state().is_current_segment_damaged);
  prepare_segments();
  scrub_log();
  ASSERT_TRUE(store->get_state().damaged_range);
  ASSERT_TRUE(repair_damage());
  expect_recovery();
}

TEST_F(DetachedFileTest, FlushAfterDeletionOfIdentityIsRecoveredWithoutScrub) {
  ASSERT_TRUE(append_through(3));
  files.delete_file("identity");
  ASSERT_TRUE(append_through(4));
  expect_recovery();
}

TEST_F(DetachedFileTest, FlushAfterDeletionOfSnapshotIsRecoveredWithoutScrub) {
  ASSERT_TRUE(append_through(100) && save_snapshot(100, 90) && append_through(130));
  for (const char* name : {"snapshot-0", "snapshot-1"}) {
    files.delete_file(name);
    ASSERT_TRUE(append_batches(1));
    expect_recovery();
  }
}

}  // namespace
}  // namespace rwal
