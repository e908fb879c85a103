#include <gtest/gtest.h>

#include "storage/log_store.h"
#include "support/memory_file_system.h"

// Storage bugs that the simulator found, reduced to cases that depend on no seed.

namespace rwal {
namespace {

/// Each segment holds eight batches.
class StoreDamageTest : public testing::Test, private RecoveryHandler {
 protected:
  StoreDamageTest() { reopen_store(); }

  void reopen_store() {
    store_ = LogStore::open(files_, {LogId{1}, kMiB, 32 * kKiB, ++open_count_}, *this).value();
  }

  void execute_command(const StorageCommand& command) {
    ASSERT_TRUE(store_->execute_commands({&command, 1}));
  }

  void append_through(size_t batch_index) {
    while (batches_.size() < batch_index) {
      BatchBuilder builder;
      builder.add_control_record(WriterCloseRecord{});
      batches_.push_back(builder.build(get_end(batches_.size()), Epoch{1}, {}));
      execute_command(AppendBatch{batches_.back()});
    }
  }

  void save_snapshot(size_t applied_index, size_t trimmed_index = 0) {
    execute_command(SaveSnapshot{{get_end(applied_index), get_end(trimmed_index)}});
  }

  [[nodiscard]] LogPosition get_end(size_t batch_index) const {
    return batch_index == 0 ? LogPosition{} : batches_[batch_index - 1].get_end();
  }

  size_t count_readable_batches(uint64_t first_index) {
    return store_->read_batches({BatchIndex{first_index}, kMiB}).value_or(std::vector<Batch>{}).size();
  }

  MemoryFileSystem files_{1};
  std::unique_ptr<LogStore> store_;
  std::vector<Batch> batches_;
  LogPosition restored_position_;

 private:
  Result<void> restore_snapshot(const Snapshot& snapshot) override {
    restored_position_ = snapshot.applied;
    return {};
  }
  void replay_batch(const Batch& /*batch*/) override {}

  uint64_t open_count_ = 0;
};

TEST_F(StoreDamageTest, KeepsEarlierSegmentAfterLosingTheLastOne) {
  append_through(10);
  save_snapshot(9);
  files_.delete_file(format_segment_name(1));
  reopen_store();
  batches_.resize(8);
  append_through(9);
  EXPECT_EQ(count_readable_batches(1), 9);
}

TEST_F(StoreDamageTest, ReadsSegmentThatEndsAtTheSnapshot) {
  append_through(8);
  save_snapshot(8);
  append_through(10);
  reopen_store();
  EXPECT_EQ(count_readable_batches(1), 10);
}

TEST_F(StoreDamageTest, RepairsSegmentWithoutItsTrimmedBatches) {
  append_through(10);
  save_snapshot(10, 3);
  files_.delete_file(format_segment_name(0));
  reopen_store();
  const DamagedRange range{get_end(3), get_end(8)};
  ASSERT_EQ(store_->get_state().damaged_range, range);
  ASSERT_TRUE(store_->repair_range(range, std::span(batches_).subspan(3, 5)));
  reopen_store();
  EXPECT_EQ(count_readable_batches(4), 7);
}

TEST_F(StoreDamageTest, ScrubRewritesDamagedSnapshot) {
  append_through(2);
  save_snapshot(2);
  for (const char* name : {"snapshot-0", "snapshot-1"}) ++files_.get_bytes(name).front();
  for (int step = 0; step < 2; ++step) ASSERT_TRUE(store_->scrub_step());
  reopen_store();
  EXPECT_EQ(restored_position_, get_end(2));
}

}  // namespace
}  // namespace rwal
