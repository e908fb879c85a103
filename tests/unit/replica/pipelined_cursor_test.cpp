#include "replica/log/pipelined_cursor.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// A log of 30 MiB in batches of very different sizes. Only its last 2 MiB are cached.
class PipelinedCursorTest : public testing::Test, public NullEnvironment {
 protected:
  PipelinedCursorTest() {
    for (size_t index = 0; index < 180; ++index) {
      batches_.push_back(
          create_batch(node_.log.get_end(), std::string(index / 60 == 1 ? 1 : 256 * kKiB, 'x')));
      node_.log.append_batch(batches_.back());
    }
    node_.log.commit_through(node_.log.get_end().batch_index);
    node_.log.handle_storage_progress(batches_.size(), {.durable_end = node_.log.get_end()});
  }

  void read_batches(uint64_t read_id, const ReadRequest& request) override { reads_[read_id] = request; }

  void complete_newest_read() {
    const auto read = reads_.extract(std::prev(reads_.end()));
    const ReadRequest& request = read.mapped();
    std::vector<Batch> result;
    uint64_t byte_count = 0;
    for (uint64_t index = std::get<BatchIndex>(request.start).value;
         index <= request.last_batch_index.value && byte_count < request.max_bytes; ++index) {
      byte_count += result.emplace_back(batches_.at(index - 1)).size();
    }
    loader_.handle_read_result(read.key(), result);
  }

  std::vector<Batch> batches_;
  std::map<uint64_t, ReadRequest> reads_;
  ReplicaComponents node_{{.node = "n1", .max_cache_bytes = 2 * kMiB}, {*this, *this, *this, *this}};
  BatchLoader loader_{*this, /*archive=*/nullptr};
  PipelinedCursor cursor_{node_.log, loader_, LogPosition{}};
};

TEST_F(PipelinedCursorTest, ReadsLittleAheadOfASmallWindow) {
  ASSERT_TRUE(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCatchUp, kTransferBytes));
  ASSERT_EQ(reads_.size(), 1);
  EXPECT_LE(reads_.begin()->second.max_bytes, 2 * kMiB);
}

TEST_F(PipelinedCursorTest, ReturnsEachBatchInOrderWhenReadsCompleteInReverse) {
  for (size_t index = 0; index < batches_.size();) {
    const auto batch = cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCommitPath);
    ASSERT_TRUE(batch);
    if (*batch != nullptr) {
      ASSERT_EQ(cursor_.take_batch(**batch).get_end(), batches_[index++].get_end());
    } else {
      ASSERT_FALSE(reads_.empty());
      complete_newest_read();
    }
  }
  EXPECT_EQ(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCommitPath).value(), nullptr);
  EXPECT_TRUE(reads_.empty());
}

TEST_F(PipelinedCursorTest, StartsSeveralReadsAheadOfWaitingReaders) {
  std::vector<BatchLoader::PendingRead> reader_reads(2 * kMaxStartedReads);
  for (auto& read : reader_reads) read = loader_.read_store({Lsn{1}, kTransferBytes});
  ASSERT_TRUE(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCommitPath));
  std::erase_if(reads_, [](const auto& read) { return read.second.priority != ReadPriority::kCommitPath; });
  EXPECT_EQ(reads_.size(), kMaxStartedReads);
}

TEST_F(PipelinedCursorTest, RepeatsFailedRead) {
  ASSERT_TRUE(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCatchUp));
  loader_.handle_read_result(reads_.begin()->first, make_error(ErrorCode::kIoError, "injected"));
  EXPECT_FALSE(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCatchUp));
  ASSERT_TRUE(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCatchUp));
  complete_newest_read();
  EXPECT_EQ(cursor_.peek_batch(node_.log.get_end(), ReadPriority::kCatchUp).value()->get_index(),
            BatchIndex{1});
}

}  // namespace
}  // namespace rwal
