#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <mutex>
#include <random>

#include "archive/archive_reader.h"
#include "archive/archive_upload.h"
#include "archive/object_format.h"
#include "format/commit.h"
#include "support/error_code.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

constexpr LogId kLogId{0xa1};
constexpr uint64_t kObjectBytes = 4 * kKiB;

using Log = std::vector<Batch>;

LogPosition get_position(const Log& log, size_t batch_count) {
  return batch_count == 0 ? LogPosition() : log.at(batch_count - 1).get_end();
}

/// Returns the first `prefix_count` batches of `log`, followed by random ones up to `batch_count`.
Log fork_log(Log log, size_t prefix_count, size_t batch_count, uint32_t seed) {
  std::mt19937 random(seed);
  log.resize(prefix_count);
  while (log.size() < batch_count) {
    BatchBuilder builder;
    std::string commits;
    for (auto count = random() % 3; count > 0; --count) {
      const std::string record = fmt::format("{:{}}", random(), random() % 50 == 0 ? 2 * kObjectBytes : 20);
      append_commit(std::vector<Record>{record}, commits);
    }
    if (commits.empty()) {
      builder.add_control_record(CheckpointRecord{.consumer = "consumer"});
    } else {
      const CommitsSummary summary = verify_commits(commits).value();
      builder.add_entry({.body_checksum = summary.checksum, .commit_count = summary.commit_count},
                        SharedBytes(commits));
    }
    log.push_back(builder.build(get_position(log, log.size()), Epoch{1}, {}));
  }
  return log;
}

/// Allows concurrent puts, fails chosen ones, and counts reads.
class InstrumentedStore : public MemoryObjectStore {
 public:
  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    const std::scoped_lock lock(mutex_);
    if (puts_until_failure-- == 0 || key == failing_key)
      return make_error(ErrorCode::kIoError, "injected failure");
    return MemoryObjectStore::put_object(key, bytes);
  }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    ++read_count;
    if (offset > 0) downloaded_batch_bytes += size;
    return MemoryObjectStore::read_object(key, offset, size);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    if (std::exchange(is_next_listing_empty, false)) return {};
    return MemoryObjectStore::list_keys(prefix, start_after, max_count);
  }

  bool is_next_listing_empty = false;
  int64_t puts_until_failure = -1;
  std::string failing_key;
  uint64_t read_count = 0;
  uint64_t downloaded_batch_bytes = 0;

 private:
  std::mutex mutex_;
};

class ArchiveTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(write_archive_marker(store_, {kLogId})); }

  Result<LogPosition> upload_prefix(size_t start_count, size_t end_count) {
    const auto read_local_batches = [&](const ReadRequest& request) -> Result<Log> {
      if (local_reads_until_trim_-- == 0) return make_error(ErrorCode::kTrimmed, "injected trim");
      const auto rest = std::span(log_).subspan(std::get<BatchIndex>(request.start).value - 1);
      const auto batches = rest.first(std::min<size_t>(rest.size(), 5));
      return Log(batches.begin(), batches.end());
    };
    return upload_archive_range(store_, log_id_, get_position(log_, start_count),
                                get_position(log_, end_count), read_local_batches, options_);
  }

  Result<void> verify_range(size_t start_count, size_t end_count) {
    return verify_archive_range(store_, log_id_, get_position(log_, start_count),
                                get_position(log_, end_count));
  }

  void upload_range(size_t start_count, size_t end_count) {
    while (start_count < end_count) {
      const uint64_t uploaded_count = upload_prefix(start_count, end_count).value().batch_index.value;
      ASSERT_TRUE(verify_range(start_count, uploaded_count));
      start_count = uploaded_count;
    }
  }

  /// Reads without a cache.
  Result<Log> read_batch(const ReadStart& start) {
    return ArchiveReader(store_, log_id_).read_batches({start, 0});
  }

  Result<std::vector<LogPosition>> scan_positions() {
    std::vector<LogPosition> positions;
    RWAL_RETURN_IF_ERROR(ArchiveReader(store_, log_id_).scan_batches(BatchIndex{1}, [&](const Batch& batch) {
      positions.push_back(batch.get_end());
      return Result<void>();
    }));
    return positions;
  }

  /// Expects that the history consists of exactly the first `batch_count` batches of `log_`.
  void expect_history(size_t batch_count) {
    std::vector<LogPosition> expected_positions;
    for (const Batch& batch : std::span(log_).first(batch_count)) {
      expected_positions.push_back(batch.get_end());
      ASSERT_EQ(read_batch(batch.get_index()).value().at(0).get_bytes().view(), batch.get_bytes().view());
      for (Lsn lsn = batch.get_header().first_lsn; lsn <= batch.get_end().lsn; lsn = lsn + 1) {
        ASSERT_EQ(read_batch(lsn).value().at(0).get_end(), batch.get_end());
      }
    }
    EXPECT_EQ(scan_positions().value(), expected_positions);
    EXPECT_EQ(get_error_code(read_batch(BatchIndex{batch_count + 1})), ErrorCode::kTrimmed);
    EXPECT_EQ(get_error_code(read_batch(get_position(log_, batch_count).lsn + 1)), ErrorCode::kTrimmed);
  }

  /// Continues the first `prefix_count` batches under a new log_id, as `rwal recover` does.
  void fork_history(size_t prefix_count) {
    ASSERT_TRUE(
        write_archive_marker(store_, {log_id_ + 1, ParentLog{log_id_, get_position(log_, prefix_count)}}));
    log_id_ = log_id_ + 1;
    log_ = fork_log(log_, prefix_count, log_.size(), log_id_.value);
  }

  auto find_first_object() { return store_.get_objects().lower_bound("00000000000000a1/data/"); }

  InstrumentedStore store_;
  int64_t local_reads_until_trim_ = -1;
  LogId log_id_ = kLogId;
  Log log_ = fork_log({}, 0, 300, 1);
  UploadOptions options_{.object_bytes = kObjectBytes, .max_objects_in_flight = 1};
};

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
      options_ = {.object_bytes = kObjectBytes << (random() % 2), .max_objects_in_flight = 1 + random() % 3};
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
  store_.get_objects().clear();
  ASSERT_TRUE(write_archive_marker(store_, {kLogId}));
  options_.max_objects_in_flight = 3;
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
    byte ^= 1;
  }
}

TEST_F(ArchiveTest, DetectsAnObjectUnderAnotherKey) {
  upload_range(0, 100);
  find_first_object()->second = std::next(find_first_object())->second;
  EXPECT_EQ(get_error_code(read_batch(BatchIndex{1})), ErrorCode::kCorruption);
}

TEST_F(ArchiveTest, ReportsAGapAsTrimmedAndScansPastIt) {
  upload_range(50, 100);
  upload_range(200, 250);
  EXPECT_EQ(read_batch(Lsn{0}).value().at(0).get_index(), BatchIndex{51});
  EXPECT_EQ(get_error_code(read_batch(Lsn{1})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_batch(BatchIndex{101})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_batch(get_position(log_, 200).lsn)), ErrorCode::kTrimmed);
  EXPECT_FALSE(verify_range(50, 250));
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
  EXPECT_EQ(store_.downloaded_batch_bytes, log_.back().get_end().offset);
}

TEST_F(ArchiveTest, EvictsChunksBeyondTheCacheLimit) {
  upload_range(0, 300);
  store_.read_count = 0;
  ArchiveReader reader(store_, kLogId, 1);
  for (const uint64_t index : {1, 300, 1}) ASSERT_TRUE(reader.read_batches({BatchIndex{index}, 0}));
  EXPECT_EQ(store_.read_count, 6) << "expected one header and one chunk for each request";
}

}  // namespace
}  // namespace rwal
