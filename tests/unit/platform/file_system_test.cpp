#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <future>

#include "platform/disk_model.h"
#include "platform/posix_file_system.h"
#include "support/error_code.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

Result<void> write_block(File& file, uint64_t block_index, char value) {
  const auto block = allocate_blocks(kBlockBytes);
  std::fill_n(block.get(), kBlockBytes, value);
  return file.write_durably(block_index * kBlockBytes, {block.get(), kBlockBytes});
}

Result<char> read_first_byte(File& file, uint64_t block_index) {
  const auto block = allocate_blocks(kBlockBytes);
  RWAL_RETURN_IF_ERROR(file.read(block_index * kBlockBytes, {block.get(), kBlockBytes}));
  return *block;
}

/// Writes block 0 and every second one after it, each from two parts.
Result<void> write_scattered_blocks(File& file, size_t block_count, char value) {
  const std::string block(kBlockBytes, value);
  std::vector<FileWrite> writes;
  writes.reserve(block_count);
  for (size_t index = 0; index < block_count; ++index)
    writes.push_back(
        {2 * index * kBlockBytes, {std::string_view(block).substr(0, 7), std::string_view(block).substr(7)}});
  return file.write_ranges(writes);
}

/// Returns true while a thread of this process is blocked in `flock` with LOCK_EX.
bool has_blocked_lock_request() {
  const std::string request = fmt::format("-> FLOCK  ADVISORY  WRITE {} ", getpid());
  std::ifstream lock_table("/proc/locks");
  for (std::string line; std::getline(lock_table, line);) {
    if (line.find(request) != std::string::npos) return true;
  }
  return false;
}

class PosixFileSystemTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "parent/data";
  std::unique_ptr<FileSystem> files_ = open_data_directory(path_).value();
};

TEST_F(PosixFileSystemTest, AllocatesZerosAndKeepsEarlierBlocks) {
  const auto file = files_->open_file("file").value();
  ASSERT_TRUE(write_block(*file, 0, 'a'));
  if (!file->allocate_range(kBlockBytes, kMiB).value()) GTEST_SKIP() << "the file system has no fallocate";
  EXPECT_EQ(file->get_size().value(), kBlockBytes + kMiB);
  EXPECT_EQ(read_first_byte(*file, 0).value(), 'a');
  EXPECT_EQ(read_first_byte(*file, kMiB / kBlockBytes).value(), '\0');
}

TEST_F(PosixFileSystemTest, CreatesPrivateDirectoryAndFiles) {
  ASSERT_TRUE(files_->open_file("file"));
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(path_ / "file").permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(PosixFileSystemTest, LocksDirectoryUntilClosed) {
  EXPECT_EQ(get_error_code(open_data_directory(path_)), ErrorCode::kAlreadyExists);
  files_.reset();
  EXPECT_TRUE(open_data_directory(path_));
}

TEST_F(PosixFileSystemTest, WaitsForFileThatOutlastsTheDirectoryLock) {
  // The kernel holds such a reference for an asynchronous write of a killed process.
  auto file = files_->open_file("file").value();
  files_.reset();
  auto next_files = std::async(std::launch::async, [this] { return open_data_directory(path_); });
  EXPECT_TRUE(wait_until(has_blocked_lock_request));
  EXPECT_EQ(next_files.wait_for(100ms), std::future_status::timeout);
  file.reset();
  EXPECT_TRUE(next_files.get());
}

TEST_F(PosixFileSystemTest, FailsReadBeyondEndOfFile) {
  const auto file = files_->open_file("file").value();
  ASSERT_TRUE(write_block(*file, 0, 'a'));
  EXPECT_EQ(get_error_code(read_first_byte(*file, 1)), ErrorCode::kIoError);
}

TEST_F(PosixFileSystemTest, WritesMoreRangesThanOneQueueHolds) {
  const auto file = files_->open_file("file").value();
  ASSERT_TRUE(write_scattered_blocks(*file, 300, 'a') && file->sync());
  for (uint64_t index = 0; index < 599; ++index)
    EXPECT_EQ(read_first_byte(*file, index).value(), index % 2 == 0 ? 'a' : '\0');
}

TEST_F(PosixFileSystemTest, ConcurrentWritesOpenNoDescriptorForEachFile) {
  const auto count_descriptors = [] {
    return std::distance(fs::directory_iterator("/proc/self/fd"), fs::directory_iterator());
  };
  std::vector<std::shared_ptr<File>> segments;
  while (segments.size() < 8)
    segments.push_back(files_->open_file(fmt::format("segment-{}", segments.size())).value());
  ASSERT_TRUE(write_scattered_blocks(*segments.front(), 2, 'a'));
  const auto descriptor_count = count_descriptors();
  for (const std::shared_ptr<File>& segment : segments) ASSERT_TRUE(write_scattered_blocks(*segment, 2, 'b'));
  EXPECT_EQ(count_descriptors(), descriptor_count);
}

TEST_F(PosixFileSystemTest, EachStartedSyncEndsAlsoAfterATimeout) {
  const auto file = files_->open_file("file").value();
  for (const Duration timeout : {Duration{}, Duration(10us), Duration(1h)}) {
    ASSERT_TRUE(write_scattered_blocks(*file, 8, 'a') && file->start_sync());
    if (!file->wait_for_sync(TimePoint::clock::now() + timeout).value()) {
      EXPECT_TRUE(file->wait_for_sync(TimePoint::max()).value());
    }
  }
}

TEST_F(PosixFileSystemTest, NeitherCreatesNorWritesInReadOnlyMode) {
  ASSERT_TRUE(write_block(*files_->open_file("file").value(), 0, 'a'));
  files_.reset();
  files_ = open_data_directory(path_, AccessMode::kReadOnly).value();
  const auto file = files_->open_file("file").value();
  EXPECT_FALSE(write_block(*file, 0, 'b'));
  EXPECT_FALSE(write_scattered_blocks(*file, 2, 'b'));
  EXPECT_EQ(read_first_byte(*file, 0).value(), 'a');
  EXPECT_FALSE(files_->open_file("missing"));
  EXPECT_FALSE(open_data_directory(path_ / "missing", AccessMode::kReadOnly));
}

TEST_F(PosixFileSystemTest, ListsRemovedDirectoryAsEmptyAndCreatesNoFileInIt) {
  fs::remove(path_);
  EXPECT_TRUE(files_->list_files().value().empty());
  EXPECT_FALSE(files_->open_file("file"));
}

class DiskModelTest : public PosixFileSystemTest {
 protected:
  /// Returns once the real write of block 1 has happened.
  std::future<Result<void>> start_stalled_write() {
    model_.inject_fault({.stall = 1h});
    auto write = std::async(std::launch::async, [this] { return write_block(*file_, 1, 'b'); });
    while (fs::file_size(path_ / "file") < 2 * kBlockBytes) std::this_thread::yield();
    return write;
  }

  void lose_power_during_write() {
    [[maybe_unused]] const auto write = start_stalled_write();
    model_.lose_power();
  }

  DiskModel model_{std::move(files_), {}, 0};
  std::shared_ptr<File> file_ = model_.open_file("file").value();
};

TEST_F(DiskModelTest, SerializesFlushesAndReadsAndCompletesNoneEarly) {
  model_.inject_fault({.flush_delay = 20ms, .bandwidth = 100 * kBlockBytes});
  const TimePoint start_time = TimePoint::clock::now();
  auto sync = std::async(std::launch::async, [this] { return model_.sync_directory(); });
  ASSERT_TRUE(write_block(*file_, 0, 'a') && read_first_byte(*file_, 0) && sync.get());
  EXPECT_GE(TimePoint::clock::now() - start_time, 2 * 20ms + 2 * 10ms);
}

TEST_F(DiskModelTest, ASyncTakesTheTimeOfAllItsWrites) {
  ASSERT_TRUE(write_scattered_blocks(*file_, 1001, 'a'));
  model_.inject_fault({.flush_delay = 20ms, .bandwidth = 50'050 * kBlockBytes});
  const TimePoint start_time = TimePoint::clock::now();
  ASSERT_TRUE(file_->sync());
  EXPECT_GE(TimePoint::clock::now() - start_time, 20ms + 20ms + 1000 * 10us);
}

TEST_F(DiskModelTest, AnAllocationAndEachFirstWriteToItCostASecondFlushDelay) {
  if (!file_->allocate_range(0, kMiB).value()) GTEST_SKIP() << "the file system has no fallocate";
  model_.inject_fault({.flush_delay = 20ms});
  const TimePoint start_time = TimePoint::clock::now();
  ASSERT_TRUE(file_->sync() && write_block(*file_, 1, 'a'));
  ASSERT_TRUE(write_scattered_blocks(*file_, 1, 'b') && file_->sync());
  EXPECT_GE(TimePoint::clock::now() - start_time, 3 * 2 * 20ms);
}

TEST_F(DiskModelTest, AStartedSyncEndsNoEarlierThanABlockingOneAndCoversNoLaterWrite) {
  model_.inject_fault({.flush_delay = 20ms, .stall = 1h});
  ASSERT_TRUE(write_scattered_blocks(*file_, 1, 'a'));
  const TimePoint start_time = TimePoint::clock::now();
  ASSERT_TRUE(file_->start_sync());
  EXPECT_FALSE(file_->wait_for_sync(start_time + 1ms).value());
  const std::string block(kBlockBytes, 'b');
  const FileWrite later_write{kBlockBytes, {block}};
  ASSERT_TRUE(file_->write_ranges({&later_write, 1}));
  model_.inject_fault({.stall = 0s});
  EXPECT_TRUE(file_->wait_for_sync(TimePoint::max()).value());
  EXPECT_GE(TimePoint::clock::now() - start_time, 20ms);
  EXPECT_EXIT(model_.lose_power(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(read_first_byte(*file_, 0).value(), 'a');
  EXPECT_EQ(read_first_byte(*file_, 1).value(), '\0');
}

TEST_F(DiskModelTest, PowerLossDropsASubsetOfTheWritesSinceTheLastSync) {
  ASSERT_TRUE(write_block(*file_, 1, 'a'));
  const std::string block(kBlockBytes, 'a');
  const FileWrite synced_write{3 * kBlockBytes, {block}};
  ASSERT_TRUE(file_->write_ranges({&synced_write, 1}) && file_->sync());
  ASSERT_TRUE(write_scattered_blocks(*file_, 64, 'b'));
  EXPECT_EXIT(model_.lose_power(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(read_first_byte(*file_, 1).value(), 'a');
  EXPECT_EQ(read_first_byte(*file_, 3).value(), 'a');
  int kept_count = 0;
  for (uint64_t index = 0; index < 64; ++index)
    kept_count += read_first_byte(*file_, 2 * index).value() == 'b' ? 1 : 0;
  EXPECT_GT(kept_count, 0);
  EXPECT_LT(kept_count, 64);
}

TEST_F(DiskModelTest, HoldsFlushUntilStallEnds) {
  auto write = start_stalled_write();
  EXPECT_EQ(write.wait_for(20ms), std::future_status::timeout);
  model_.inject_fault({.stall = 0s});
  EXPECT_TRUE(write.get());
}

TEST_F(DiskModelTest, FailsEveryFlushAfterInjectedFailure) {
  model_.inject_fault({.fails_flush = true});
  EXPECT_FALSE(write_block(*file_, 0, 'a'));
  EXPECT_FALSE(model_.sync_directory());
  EXPECT_FALSE(file_->sync());
  EXPECT_FALSE(file_->start_sync() && file_->wait_for_sync(TimePoint::max()));
}

TEST_F(DiskModelTest, PowerLossDropsOnlyIncompleteFlushAndEndsProcess) {
  ASSERT_TRUE(write_block(*file_, 0, 'a'));
  EXPECT_EXIT(lose_power_during_write(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(read_first_byte(*file_, 0).value(), 'a');
  EXPECT_EQ(read_first_byte(*file_, 1).value(), '\0');
}

TEST(DirectoryStampTest, ChangesWithTheNamesButNotWithTheContent) {
  const TemporaryDirectory directory;
  const auto files = open_data_directory(directory.get_path()).value();
  const auto file = files->open_file("file").value();
  ASSERT_TRUE(wait_until([&] { return files->read_directory_stamp().has_value(); }));
  const auto stamp = files->read_directory_stamp();
  ASSERT_TRUE(write_block(*file, 0, 'a'));
  EXPECT_EQ(files->read_directory_stamp(), stamp);
  fs::remove(directory.get_path() / "file");
  EXPECT_NE(files->read_directory_stamp(), stamp);
}

}  // namespace
}  // namespace rwal
