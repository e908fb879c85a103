#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "platform/disk_model.h"
#include "platform/posix_file_system.h"
#include "storage/log/log_store.h"
#include "support/sample_batches.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

/// Returns 0 if the kernel does not count them.
uint64_t read_process_read_bytes() {
  std::string key;
  uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> key >> byte_count;
  return byte_count;
}

class ConcurrencyTest : public testing::Test, protected RecoveryHandler {
 protected:
  void execute_command(const StorageCommand& command) {
    ASSERT_TRUE(store_->execute_commands({&command, 1}));
  }

  void read_recent_batch(uint64_t distance) {
    const BatchIndex index{1 +
                           subtract_saturating(store_->get_state().durable_end.batch_index.value, distance)};
    if (const auto batches = store_->read_batches({index, kKiB})) {
      ASSERT_EQ(batches->front().get_index(), index);
    } else {
      const auto& [code, message] = batches.error();
      ASSERT_TRUE(code == ErrorCode::kTrimmed || code == ErrorCode::kNotFound) << message;
    }
  }

  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> files_ = open_data_directory(directory_.get_path()).value();
  std::unique_ptr<LogStore> store_ =
      LogStore::open(*files_, {LogId{1}, 256 * kKiB, 32 * kKiB}, *this).value();

 private:
  Result<void> restore_snapshot(const Snapshot& /*snapshot*/) override { return {}; }
  void replay_batch(const Batch& /*batch*/) override {}
};

TEST_F(ConcurrencyTest, ReaderAndScrubSeeNoDamageDuringRecyclingAndTruncation) {
  const std::jthread reader([this](const std::stop_token& token) {
    for (uint64_t count = 0; !token.stop_requested(); ++count) read_recent_batch(count % 16);
  });
  const std::jthread maintenance([this](const std::stop_token& token) {
    while (!token.stop_requested()) ASSERT_TRUE(store_->prepare_step(kBlockBytes) && store_->scrub_step());
  });
  std::deque<LogPosition> retained_ends(12);
  for (int count = 0; count < 300; ++count) {
    const Batch batch = create_batch(retained_ends.back(), "kept");
    execute_command(AppendBatch{batch});
    execute_command(AppendBatch{create_batch(batch.get_end(), "truncated")});
    execute_command(TruncateLog{batch.get_end()});
    retained_ends.pop_front();
    retained_ends.push_back(batch.get_end());
    execute_command(SaveSnapshot{{retained_ends.back(), retained_ends.front()}});
    ASSERT_FALSE(store_->get_state().damaged_range);
  }
}

TEST_F(ConcurrencyTest, ConcurrentReadsBuildTheIndexOfASegmentOnce) {
  constexpr uint64_t kSegmentBytes = 4 * kMiB;
  const TemporaryDirectory directory;
  DiskModel disk(open_data_directory(directory.get_path()).value(), {}, 0);
  const LogStoreOptions options{LogId{1}, 8 * kSegmentBytes, kSegmentBytes};
  auto store = LogStore::open(disk, options, *this).value();
  LogPosition end;
  while (store->get_state().segment_ends.empty()) {
    const Batch batch = create_batch(end, std::string(100'000, 'r'));
    const StorageCommand command = AppendBatch{batch};
    ASSERT_TRUE(store->execute_commands({&command, 1}));
    end = batch.get_end();
  }
  const StorageCommand snapshot = SaveSnapshot{{end}};
  ASSERT_TRUE(store->execute_commands({&snapshot, 1}));
  store.reset();
  store = LogStore::open(disk, options, *this).value();

  disk.inject_fault({.stall = std::chrono::milliseconds(50)});
  const uint64_t old_bytes = read_process_read_bytes();
  {
    std::array<std::jthread, 4> readers;
    for (std::jthread& reader : readers)
      reader = std::jthread([&] { EXPECT_TRUE(store->read_batches({BatchIndex{1}})); });
  }
  // Each reader has one extent. The index needs the frame headers and the last flush.
  EXPECT_LT(read_process_read_bytes() - old_bytes, kSegmentBytes / 2);
}

TEST_F(ConcurrencyTest, AllocatedSegmentsHoldALogAcrossARestart) {
  constexpr uint64_t kSegmentBytes = kMiB;
  const TemporaryDirectory directory;
  const auto files = open_data_directory(directory.get_path()).value();
  const LogStoreOptions options{LogId{1}, 8 * kSegmentBytes, kSegmentBytes};
  auto store = LogStore::open(*files, options, *this).value();
  const uint64_t writable_bytes = store->get_state().get_writable_bytes();
  ASSERT_TRUE(store->prepare_step(kBlockBytes, /*may_allocate=*/true).value());
  ASSERT_EQ(store->get_state().get_writable_bytes(), writable_bytes + kSegmentBytes);
  LogPosition end;
  while (store->get_state().segment_ends.size() < 2) {
    const Batch batch = create_batch(end, std::string(100'000, 'r'));
    const StorageCommand command = AppendBatch{batch};
    ASSERT_TRUE(store->execute_commands({&command, 1}));
    end = batch.get_end();
  }
  store.reset();
  EXPECT_EQ(LogStore::open(*files, options, *this).value()->get_state().durable_end, end);
}

}  // namespace
}  // namespace rwal
