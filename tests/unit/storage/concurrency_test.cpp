#include <gtest/gtest.h>

#include <thread>

#include "platform/posix_file_system.h"
#include "storage/log/log_store.h"
#include "support/sample_batches.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

class ConcurrencyTest : public testing::Test, private RecoveryHandler {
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

}  // namespace
}  // namespace rwal
