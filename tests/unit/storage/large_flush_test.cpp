#include <gtest/gtest.h>

#include <array>

#include "format/commit.h"
#include "storage/log_store.h"
#include "support/memory_file_system.h"

// Flushes of several frames. The simulator's segments are smaller than one frame.

namespace rwal {
namespace {

class LargeFlushTest : public testing::TestWithParam<int>, private RecoveryHandler {
 protected:
  void reopen_store() {
    store_ = LogStore::open(files_, {LogId{1}, 128 * kMiB, 2 * kMiB, random_()}, *this).value();
  }

  void append_batches() {
    std::vector<StorageCommand> commands(1 + random_() % 12);
    for (StorageCommand& command : commands) {
      const std::string record(random_() % (kExtentBytes / 2), 'x');
      std::string commit;
      append_commit(std::array<Record, 1>{record}, commit);
      const EntryHeader header{.body_checksum = verify_commits(commit)->checksum, .commit_count = 1};
      BatchBuilder builder;
      builder.add_entry(header, SharedBytes(std::move(commit)));
      const Batch batch = builder.build(ends_.back(), Epoch{1}, BatchIndex{commit_index_});
      ends_.push_back(batch.get_end());
      command = AppendBatch{batch};
    }
    execute_commands(commands);
  }

  void save_snapshot() {
    commit_index_ = draw_uncommitted_index();
    execute_commands({SaveSnapshot{{.applied = ends_[commit_index_]}}});
  }

  void truncate_log() {
    ends_.resize(draw_uncommitted_index() + 1);
    execute_commands({TruncateLog{ends_.back()}});
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  MemoryFileSystem files_{1};
  std::unique_ptr<LogStore> store_;
  std::vector<LogPosition> ends_{LogPosition{}};  ///< Indexed by batch_index.

 private:
  size_t draw_uncommitted_index() { return commit_index_ + random_() % (ends_.size() - commit_index_); }

  void execute_commands(const std::vector<StorageCommand>& commands) {
    for (std::span remaining(commands); !remaining.empty();)
      remaining = remaining.subspan(store_->execute_commands(remaining).value());
  }

  Result<void> restore_snapshot(const Snapshot& /*snapshot*/) override { return {}; }
  void replay_batch(const Batch& /*batch*/) override {}

  size_t commit_index_ = 0;
};

TEST_P(LargeFlushTest, RecoversWholeLogAfterSnapshotOrTruncationInsideFlush) {
  reopen_store();
  for (int round = 0; round < 10; ++round) {
    append_batches();
    if (random_() % 2 == 0) save_snapshot();
    if (random_() % 2 == 0) truncate_log();
    if (random_() % 2 == 0) continue;
    reopen_store();
    ASSERT_FALSE(store_->get_tail_damage());
    ASSERT_EQ(store_->get_state().durable_end, ends_.back());
    ASSERT_EQ(store_->read_batches({BatchIndex{1}, 128 * kMiB}).value_or(std::vector<Batch>{}).size(),
              ends_.size() - 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeFlushTest, testing::Range(0, 40));

}  // namespace
}  // namespace rwal
