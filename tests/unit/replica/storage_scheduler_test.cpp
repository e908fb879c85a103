#include "replica/maintenance/storage_scheduler.h"

#include <gtest/gtest.h>

#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

class StorageSchedulerTest : public testing::Test, public NullEnvironment {
 protected:
  void read_batches(uint64_t read_id, const ReadRequest& request) override { reads_[read_id] = request; }
  void prewrite_segment(uint64_t /*max_bytes*/) override {
    ++prewrite_count_;
    is_step_pending_ = true;
  }
  void allocate_segment(uint64_t /*max_bytes*/) override {
    ++allocation_count_;
    is_step_pending_ = true;
  }
  void scrub_extent() override {
    ++scrub_count_;
    is_step_pending_ = true;
  }

  void become_member() { membership_.active = ActiveEpoch{.primary = membership_.self}; }
  void append_commit() { scheduler_.submit_command(AppendBatch{create_batch({}, "record")}); }

  /// Returns the id of the read.
  uint64_t complete_read(size_t byte_count = 1) {
    const uint64_t read_id = reads_.extract(reads_.begin()).key();
    scheduler_.record_read_result(read_id, std::vector{create_batch({}, std::string(byte_count, 'x'))});
    return read_id;
  }

  /// Each step takes 4 ms, and no prewrite succeeds.
  void run_for(Duration duration, bool has_commits) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 46ms) {
      if (has_commits) append_commit();
      scheduler_.handle_tick(state_);
      now_ += 4ms;
      if (std::exchange(is_step_pending_, false)) scheduler_.handle_maintenance_result(false, state_);
    }
  }

  std::map<uint64_t, ReadRequest> reads_;
  uint64_t prewrite_count_ = 0;
  uint64_t allocation_count_ = 0;
  uint64_t scrub_count_ = 0;
  bool is_step_pending_ = false;
  StorageState state_;
  TimePoint now_{1s};
  Membership membership_{{"n1", 1}};
  StorageScheduler scheduler_{ReplicaOptions{}, now_, membership_, *this};
};

TEST_F(StorageSchedulerTest, AllocatesSegmentsInsteadOfPrewritingThemOnlyDuringACatchUp) {
  state_.segment_bytes = 64 * kMiB;
  state_.capacity_bytes = state_.free_bytes = state_.unprepared_bytes = 32 * state_.segment_bytes;
  state_.has_unprepared_segment = true;
  scheduler_.set_missing_bytes(16 * state_.segment_bytes);
  run_for(1s, /*has_commits=*/true);
  EXPECT_GT(std::exchange(allocation_count_, 0), 0);
  state_.unprepared_bytes /= 2;
  run_for(1s, /*has_commits=*/true);
  EXPECT_EQ(prewrite_count_, 0);
  scheduler_.set_missing_bytes(0);
  run_for(1s, /*has_commits=*/true);
  EXPECT_GT(prewrite_count_, 0);
  EXPECT_EQ(allocation_count_, 0);
}

TEST_F(StorageSchedulerTest, AlternatesSingleReadsOfSpareAndReadersBesideCommits) {
  become_member();
  append_commit();
  for (const uint64_t read_id : {1, 2, 3}) scheduler_.read_batches(read_id, {Lsn{1}, kMaxIoBytes});
  for (const uint64_t read_id : {4, 5})
    scheduler_.read_batches(read_id, {Lsn{1}, kMaxIoBytes, ReadPriority::kCatchUp});
  EXPECT_EQ(reads_.at(1).max_bytes, kMinIoBytes);
  for (const uint64_t read_id : {1, 4, 2, 5, 3}) {
    ASSERT_EQ(reads_.size(), 1);
    EXPECT_EQ(complete_read(), read_id);
  }
}

TEST_F(StorageSchedulerTest, StartsReadAtOnceWhenCommitsWaitForIt) {
  become_member();
  append_commit();
  scheduler_.read_batches(1, {Lsn{1}, kMaxIoBytes});
  scheduler_.read_batches(2, {Lsn{1}, kMaxIoBytes, ReadPriority::kCommitPath});
  EXPECT_TRUE(reads_.contains(2));
}

TEST_F(StorageSchedulerTest, SpareSizesReadsByRecentTransferRate) {
  append_commit();
  for (const uint64_t read_id : {1, 2, 3}) scheduler_.read_batches(read_id, {Lsn{1}, kMaxIoBytes});
  ASSERT_EQ(reads_.size(), 2);
  EXPECT_EQ(reads_.at(2).max_io_bytes, kMinIoBytes);
  now_ += 1ms;
  complete_read(512 * kKiB);
  EXPECT_EQ(reads_.at(3).max_io_bytes, kMaxIoBytes);
  run_for(1s, /*has_commits=*/true);
  EXPECT_EQ(scheduler_.get_io_bytes(ReadPriority::kBackground), kMinIoBytes);
}

TEST_F(StorageSchedulerTest, ScrubsLessOftenWhenIdleAndBesideCommits) {
  run_for(8s, /*has_commits=*/false);
  EXPECT_EQ(std::exchange(scrub_count_, 0), 20);
  run_for(8s, /*has_commits=*/true);
  EXPECT_EQ(std::exchange(scrub_count_, 0), 40);
  become_member();
  run_for(8s, /*has_commits=*/true);
  EXPECT_EQ(scrub_count_, 10);
  EXPECT_EQ(prewrite_count_, 0);
}

TEST_F(StorageSchedulerTest, RetriesPrewriteAndContinuesScrubOnFullFileSystem) {
  state_ = {.is_file_system_full = true, .has_unprepared_segment = true};
  run_for(10 * kNoSpaceRetryInterval, /*has_commits=*/false);
  EXPECT_GE(prewrite_count_, 8);
  EXPECT_LE(prewrite_count_, 10);
  EXPECT_GE(scrub_count_, 5);
}

/// A serial device that alternates between one read and the flush of the commits that arrived meanwhile.
struct SerialDevice {
  double flush_seconds = 0;
  double bandwidth = 0;
  double commit_share = 0.195;

  [[nodiscard]] double get_period(uint64_t read_bytes) const {
    return (flush_seconds + static_cast<double>(read_bytes) / bandwidth) / (1 - commit_share);
  }
  [[nodiscard]] double get_max_commit_latency(uint64_t read_bytes) const {
    return (1 + commit_share) * get_period(read_bytes) + flush_seconds;
  }

  /// Returns the read size at which the policy settles, although one flush in 100 stalls.
  [[nodiscard]] uint64_t find_read_bytes(ReadPriority priority) const {
    const auto get_latency = [&](int index, uint64_t read_bytes) {
      return index % 100 == 0 ? Duration(200ms)
                              : Duration(static_cast<int64_t>(1e9 * get_period(read_bytes)));
    };
    IoSizePolicy policy(25ms);
    for (int index = 0; index < 1000; ++index) policy.record_exclusive_flush(get_latency(index, 0));
    for (int index = 0; index < 1000; ++index)
      policy.record_shared_flush(get_latency(index, policy.get_loaded_bytes(priority)), priority);
    return policy.get_loaded_bytes(priority);
  }
};

TEST(IoSizePolicyTest, CatchUpIsTwiceAsFastAsTheLogAndAtMostDoublesLatency) {
  for (const SerialDevice& device : {SerialDevice{500e-6, 1e9}, {5e-3, 1e8}, {2e-3, 1e9}, {200e-6, 5e9}}) {
    SCOPED_TRACE(device.flush_seconds);
    const uint64_t read_bytes = device.find_read_bytes(ReadPriority::kCatchUp);
    EXPECT_GT(static_cast<double>(read_bytes) / device.get_period(read_bytes),
              2.2 * device.commit_share * device.bandwidth);
    EXPECT_LT(device.get_max_commit_latency(read_bytes), 2 * device.get_max_commit_latency(0));
  }
}

TEST(IoSizePolicyTest, ReadersRaiseLatencyByAtMostAQuarter) {
  const SerialDevice device{2e-3, 1e9};
  const uint64_t read_bytes = device.find_read_bytes(ReadPriority::kBackground);
  EXPECT_GT(read_bytes, 2 * kMinIoBytes);
  EXPECT_LT(device.get_max_commit_latency(read_bytes), 1.25 * device.get_max_commit_latency(0));
}

}  // namespace
}  // namespace rwal
