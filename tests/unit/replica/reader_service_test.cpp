#include "replica/service/reader_service.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// A log of one-commit batches, of which about the last third is cached.
class ReaderServiceTest : public testing::Test, public NullEnvironment {
 protected:
  static constexpr uint64_t kBatchCount = 600;

  ReaderServiceTest() {
    while (batches_.size() < kBatchCount) commit_batch();
  }

  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    ASSERT_FALSE(std::holds_alternative<SubscriptionEnded>(message));
    const auto* read = std::get_if<ReadBatches>(&message);
    if (read == nullptr) return;
    for (const Batch& batch : read->batches)
      ASSERT_EQ(batch.get_end().lsn.value, ++received_counts_[connection]);
    round_batch_count_ += read->batches.size();
  }
  bool has_output_space(ConnectionId connection) override {
    ++round_check_count_;
    return connection > last_blocked_connection_;
  }
  void read_batches(uint64_t read_id, const ReadRequest& request) override { reads_[read_id] = request; }

  void commit_batch() {
    node_.log.append_batch(batches_.emplace_back(create_batch(node_.log.get_end(), "record")));
    node_.log.commit_through(node_.log.get_end().batch_index);
    node_.log.handle_storage_progress(1, {.durable_end = node_.log.get_end()});
  }

  void subscribe_readers(uint64_t reader_count, Lsn from_lsn = Lsn{1}, uint64_t credit_bytes = 8 * kMiB) {
    for (ConnectionId connection = 1; connection <= reader_count; ++connection) {
      ASSERT_TRUE(node_.clients.add_connection(connection, {}));
      ASSERT_TRUE(
          node_.readers.handle_subscribe(connection, {.from_lsn = from_lsn, .credit_bytes = credit_bytes}));
    }
  }

  void run_round() {
    round_batch_count_ = round_check_count_ = 0;
    node_.readers.send_batches(/*is_synchronized=*/true);
    max_round_batch_count_ = std::max(max_round_batch_count_, round_batch_count_);
  }

  void run_until_idle() {
    for (run_round(); node_.readers.has_ready_reader() || !reads_.empty(); run_round()) {
      if (!node_.readers.has_ready_reader()) complete_read(kBatchCount);
    }
  }

  void complete_read(size_t max_batch_count) {
    const auto read = reads_.extract(reads_.begin());
    requested_bytes_ += read.mapped().max_bytes;
    const std::span result = std::span(batches_).subspan(std::get<Lsn>(read.mapped().start).value - 1);
    const std::vector<Batch> batches(result.begin(),
                                     result.begin() + std::min(result.size(), max_batch_count));
    node_.scheduler.record_read_result(read.key(), batches);
    node_.readers.handle_read_completion(node_.loader.handle_read_result(read.key(), batches));
  }

  std::vector<Batch> batches_;
  std::map<uint64_t, ReadRequest> reads_;
  std::vector<uint64_t> received_counts_ = std::vector<uint64_t>(kMaxReaderCount + 1);  ///< By connection.
  ConnectionId last_blocked_connection_ = 0;
  uint64_t requested_bytes_ = 0;
  size_t round_batch_count_ = 0;
  size_t round_check_count_ = 0;
  size_t max_round_batch_count_ = 0;
  ReplicaComponents node_{{.node = "n1", .max_cache_bytes = 80 * kKiB}, {*this, *this, *this, *this}};
};

TEST_F(ReaderServiceTest, BoundsEachRoundWhenManyReadersReplayFromCache) {
  constexpr uint64_t kStartCount = kBatchCount - 100;
  std::ranges::fill(received_counts_, kStartCount);
  subscribe_readers(1000, Lsn{kStartCount + 1});
  run_until_idle();
  EXPECT_EQ(requested_bytes_, 0);
  EXPECT_EQ(std::ranges::count(received_counts_, kBatchCount), 1000);
  EXPECT_LE(max_round_batch_count_, 1024);
}

TEST_F(ReaderServiceTest, ShrinksReadsWhenManyReadersReplayFromStore) {
  subscribe_readers(200);
  run_until_idle();
  EXPECT_EQ(std::ranges::count(received_counts_, kBatchCount), 200);
  EXPECT_LE(max_round_batch_count_, 1024);
  EXPECT_LT(requested_bytes_, 96 * kMiB);
}

TEST_F(ReaderServiceTest, SharesTheStoreEquallyBetweenProcesses) {
  constexpr ConnectionId kOtherConnection = 33;
  subscribe_readers(kOtherConnection - 1);
  ASSERT_TRUE(node_.clients.add_connection(kOtherConnection, {.process_id = 2}));
  ASSERT_TRUE(node_.readers.handle_subscribe(kOtherConnection, {.from_lsn = Lsn{1}, .credit_bytes = kMiB}));
  const auto complete_reads = [&](int read_count) {
    for (int index = 0; index < read_count; ++index) {
      while (node_.readers.has_ready_reader()) run_round();
      complete_read(1);
    }
  };
  complete_reads(200);
  EXPECT_NEAR(received_counts_[kOtherConnection], 100, 5);

  node_.readers.handle_disconnect(kOtherConnection);
  complete_reads(50);
  EXPECT_GT(reads_.size(), 1);
}

TEST_F(ReaderServiceTest, GivesSingleReaderTheLargestRead) {
  subscribe_readers(1);
  run_until_idle();
  EXPECT_EQ(requested_bytes_, kMaxIoBytes);
}

TEST_F(ReaderServiceTest, VisitsOnlyTheReaderThatAnEventConcerns) {
  subscribe_readers(1000, Lsn{kBatchCount + 1}, /*credit_bytes=*/0);
  run_until_idle();
  commit_batch();
  received_counts_[7] = kBatchCount;
  node_.readers.handle_credit(7, {.credit_bytes = 1});
  run_round();
  EXPECT_EQ(received_counts_[7], kBatchCount + 1);
  EXPECT_LE(round_check_count_, 2);
  EXPECT_FALSE(node_.readers.has_ready_reader());
}

TEST_F(ReaderServiceTest, SuspendsReaderUntilItsConnectionHasOutputSpace) {
  last_blocked_connection_ = 1;
  subscribe_readers(2);
  run_until_idle();
  EXPECT_EQ(received_counts_[1], 0);
  EXPECT_EQ(received_counts_[2], kBatchCount);
  last_blocked_connection_ = 0;
  commit_batch();
  run_until_idle();
  EXPECT_EQ(std::ranges::count(received_counts_, kBatchCount + 1), 2);
}

}  // namespace
}  // namespace rwal
