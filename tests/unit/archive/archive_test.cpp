#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

TEST_F(ArchiveTest, ReadsEveryBatchAfterFailedAndOverlappingUploads) {
  for (uint32_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    log_id_ = LogId{seed};
    log_ = fork_log({}, 0, 300, seed);
    ASSERT_TRUE(write_archive_marker(store_, {log_id_}));
    std::vector<size_t> archived_counts{0};
    while (archived_counts.back() < log_.size()) {
      // An uploader that has been replaced starts from an old position.
      const size_t start_count =
          random() % 2 == 0 ? archived_counts.back() : archived_counts[random() % archived_counts.size()];
      options_ = {.object_bytes = kObjectBytes << (random() % 2)};
      store_.puts_until_failure = static_cast<int64_t>(random() % 12);
      const auto end = upload_prefix(start_count, std::min(start_count + 1 + random() % 80, log_.size()));
      if (!end) continue;
      ASSERT_TRUE(verify_range(start_count, end->batch_index.value));
      if (end->batch_index.value > archived_counts.back()) archived_counts.push_back(end->batch_index.value);
    }
    store_.puts_until_failure = -1;
    expect_history(log_.size());
  }
}

TEST_F(ArchiveTest, ScanFindsNoObjectAfterOneWhoseUploadFailed) {
  upload_range(0, 300);
  store_.failing_key = find_first_object()->first;
  reset_store();
  EXPECT_FALSE(upload_prefix(0, 300));
  EXPECT_THAT(scan_positions().value(), testing::IsEmpty());
}

TEST_F(ArchiveTest, DoesNotReportTrimmedWhenMountReturnsAfterListing) {
  ASSERT_TRUE(upload_prefix(0, 10));
  store_.is_next_listing_empty = true;
  EXPECT_TRUE(read_batch(Lsn{1}));
}

TEST_F(ArchiveTest, FailsWithoutTheMarker) {
  store_.get_objects().clear();
  EXPECT_EQ(get_error_code(upload_prefix(0, 10)), ErrorCode::kLogMismatch);
  EXPECT_EQ(get_error_code(verify_range(0, 10)), ErrorCode::kLogMismatch);
  EXPECT_EQ(get_error_code(read_batch(Lsn{1})), ErrorCode::kLogMismatch);
  EXPECT_EQ(get_error_code(write_archive_marker(store_, {LogId{2}, ParentLog{kLogId}})),
            ErrorCode::kLogMismatch);
  EXPECT_THAT(store_.get_objects(), testing::IsEmpty());
}

TEST_F(ArchiveTest, DoesNotUploadLocalBatchesThatBreakTheChain) {
  log_[1] = fork_log(log_, 0, 2, 2)[1];
  EXPECT_EQ(get_error_code(upload_prefix(0, 3)), ErrorCode::kCorruption);
  expect_history(0);
}

TEST_F(ArchiveTest, StoresOnlyCompleteObjectsIfTheLocalLogIsTrimmedDuringTheUpload) {
  local_reads_until_trim_ = 20;
  const uint64_t uploaded_count = upload_prefix(0, 300).value().batch_index.value;
  EXPECT_LE(uploaded_count, 100);
  EXPECT_TRUE(verify_range(0, uploaded_count));
  expect_history(uploaded_count);
}

TEST_F(ArchiveTest, VerificationRejectsAnotherHistory) {
  upload_range(0, 100);
  log_ = fork_log(log_, 50, 100, 2);
  EXPECT_EQ(get_error_code(verify_range(0, 100)), ErrorCode::kCorruption);
}

TEST_F(ArchiveTest, VerificationDetectsEachMissingObject) {
  upload_range(0, 100);
  ASSERT_TRUE(verify_range(0, 100));
  EXPECT_FALSE(verify_range(0, 101));
  for (const auto objects = store_.get_objects(); const auto& [key, bytes] : objects) {
    store_.get_objects().erase(key);
    EXPECT_FALSE(verify_range(0, 100)) << key;
    store_.get_objects()[key] = bytes;
  }
}

TEST_F(ArchiveTest, DetectsATruncatedObject) {
  upload_range(0, 100);
  find_first_object()->second.pop_back();
  EXPECT_EQ(get_error_code(verify_range(0, 100)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(scan_positions()), ErrorCode::kCorruption);
}

TEST_F(ArchiveTest, DetectsAFlippedBitInEachByteOfAnObject) {
  upload_range(0, 10);
  for (char& byte : find_first_object()->second) {
    byte ^= 1;
    ASSERT_EQ(get_error_code(scan_positions()), ErrorCode::kCorruption);
    ASSERT_EQ(get_error_code(verify_range(0, 10)), ErrorCode::kCorruption);
    byte ^= 1;
  }
}

TEST_F(ArchiveTest, DetectsAnObjectUnderAnotherKey) {
  upload_range(0, 100);
  find_first_object()->second = std::next(find_first_object())->second;
  EXPECT_EQ(get_error_code(read_batch(BatchIndex{1})), ErrorCode::kCorruption);
}

TEST_F(ArchiveTest, ReportsAGapAsTrimmedAndScansPastIt) {
  is_in_gap_ = [](size_t index) { return index <= 50 || (index > 100 && index <= 200); };
  upload_range(50, 100);
  upload_range(200, 250);
  EXPECT_EQ(read_batch(Lsn{0}).value().at(0).get_index(), BatchIndex{51});
  EXPECT_EQ(get_error_code(read_batch(Lsn{1})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_batch(BatchIndex{101})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_batch(get_position(log_, 200).lsn)), ErrorCode::kTrimmed);
  EXPECT_EQ(verify_range(0, 250).value().last_gap.value_or(ArchiveGap{}).end, get_position(log_, 200));
  EXPECT_EQ(scan_positions().value().size(), 100);
}

TEST_F(ArchiveTest, InheritsOnlyTheHistoryBeforeEachFork) {
  upload_range(0, 300);
  fork_history(203);
  expect_history(203);
  upload_range(203, 280);
  expect_history(280);
  fork_history(101);
  expect_history(101);
  upload_range(101, 150);
  expect_history(150);
}

TEST_F(ArchiveTest, InterleavedSequentialReadersDownloadEachBatchOnce) {
  upload_range(0, 300);
  store_.downloaded_batch_bytes = 0;
  ArchiveReader reader(store_, kLogId);
  for (uint64_t index = 1; index <= 150; ++index) {
    ASSERT_TRUE(reader.read_batches({BatchIndex{index}, 0}));
    ASSERT_TRUE(reader.read_batches({BatchIndex{index + 150}, 0}));
  }
  uint64_t stored_bytes = 0;
  for (const ObjectName& name : list_names()) {
    const std::string& bytes = store_.get_objects().at(name.format_data_key());
    stored_bytes += bytes.size() - decode_object_header(bytes).value().encoded_bytes;
  }
  EXPECT_EQ(store_.downloaded_batch_bytes, stored_bytes);
}

TEST_F(ArchiveTest, EvictsChunksBeyondTheCacheLimit) {
  upload_range(0, 300);
  ArchiveReader reader(store_, kLogId, 1);
  for (const uint64_t index : {1, 300, 1}) {
    store_.downloaded_batch_bytes = 0;
    ASSERT_TRUE(reader.read_batches({BatchIndex{index}, 0}));
    EXPECT_GT(store_.downloaded_batch_bytes, 0);
  }
}

}  // namespace
}  // namespace rwal
