#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <random>
#include <set>

#include "archive/read/archive_reader.h"
#include "archive/upload/archive_upload.h"
#include "archive/upload/upload_verification.h"
#include "format/commit.h"
#include "platform/worker_pool.h"
#include "replica/log/time_runs.h"
#include "support/error_code.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {

inline constexpr LogId kLogId{0xa1};
inline constexpr uint64_t kObjectBytes = 4 * kKiB;

using Log = std::vector<Batch>;

inline LogPosition get_position(const Log& log, size_t batch_count) {
  return batch_count == 0 ? LogPosition() : log.at(batch_count - 1).get_end();
}

/// Three batches share each time.
inline Duration get_batch_time(size_t batch_index) { return std::chrono::seconds(1 + batch_index / 3); }

/// Returns the first `prefix_count` batches of `log`, followed by random ones up to `batch_count`.
inline Log fork_log(Log log, size_t prefix_count, size_t batch_count, uint32_t seed) {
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
    log.push_back(builder.build(get_position(log, log.size()), Epoch{1}, {}, get_batch_time(log.size() + 1)));
  }
  return log;
}

inline TimeRuns compute_time_runs(const Log& log) {
  TimeRuns runs;
  for (const Batch& batch : log) runs.apply_batch(batch.get_header());
  return runs;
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
    ++request_count;
    if (cold_keys.contains(key) && get_objects().contains(key)) return make_cold_storage_error(key);
    if (offset > 0) downloaded_batch_bytes += size;
    return MemoryObjectStore::read_object(key, offset, size);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    ++request_count;
    if (!prefix.ends_with("forks/") && std::exchange(is_next_listing_empty, false)) return {};
    return MemoryObjectStore::list_keys(prefix, start_after, max_count);
  }

  bool is_next_listing_empty = false;
  int64_t puts_until_failure = -1;
  std::string failing_key;
  std::set<std::string> cold_keys;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> downloaded_batch_bytes = 0;

 private:
  std::mutex mutex_;
};

class ArchiveTest : public testing::Test {
 protected:
  WorkerPool own_thread_{"test", /*max_thread_count=*/0};
  WorkerPool workers_{"test", /*max_thread_count=*/8};
  void SetUp() override { ASSERT_TRUE(write_archive_marker(store_, {kLogId})); }

  Result<LogPosition> upload_prefix(size_t start_count, size_t end_count) {
    const auto read_local_batches = [&](const ReadRequest& request) -> Result<Log> {
      if (local_reads_until_trim_-- == 0) return make_error(ErrorCode::kTrimmed, "injected trim");
      const auto rest = std::span(log_).subspan(std::get<BatchIndex>(request.start).value - 1);
      const auto batches = rest.first(std::min<size_t>(rest.size(), 5));
      return Log(batches.begin(), batches.end());
    };
    UploadJob job{get_point(start_count), get_position(log_, start_count), get_position(log_, end_count),
                  extent_};
    for (const TimeRuns runs = compute_time_runs(log_); const TimeRun& run : runs.runs)
      job.time_runs.push_back({run.first_batch_index, run.first_lsn, run.first_unix_time});
    RWAL_ASSIGN_OR_RETURN(const ChainPoint end,
                          upload_archive_range(store_, log_id_, job, read_local_batches, options_));
    return end.position;
  }

  /// Returns the end of the chain over the first `batch_count` batches.
  [[nodiscard]] ChainPoint get_point(size_t batch_count) const {
    ChainPoint point{extent_.legacy_end};
    for (size_t index = point.get_index().value; index < batch_count; ++index) {
      if (!is_in_gap_(index + 1)) {
        EXPECT_TRUE(extend_chain(point, HashedBatch(log_[index])));
      }
    }
    return point;
  }

  /// Returns a reader with the view of a node whose log has recorded the first `batch_count` batches.
  ArchiveReader create_node_reader(size_t batch_count) {
    ArchiveReader reader(store_, log_id_);
    reader.set_view({get_point(batch_count), extent_});
    return reader;
  }

  Result<ArchiveRecord> verify_range(size_t start_count, size_t end_count) {
    return verify_archive_range(store_, log_id_, {get_point(start_count), get_point(end_count)});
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
    ASSERT_TRUE(write_archive_marker(
        store_, {log_id_ + 1, ParentLog{log_id_, get_position(log_, prefix_count), "",
                                        ArchiveView{get_point(prefix_count), extent_}}}));
    log_id_ = log_id_ + 1;
    log_ = fork_log(log_, prefix_count, log_.size(), log_id_.value);
  }

  auto find_first_object() { return store_.get_objects().lower_bound("00000000000000a1/data/"); }

  /// Returns the objects in the order of the history.
  std::vector<ObjectName> list_names() {
    std::vector<ObjectName> names;
    EXPECT_TRUE(visit_objects(store_, log_id_, BatchIndex{1}, [&](const ObjectName& name) {
      names.push_back(name);
      return true;
    }));
    return names;
  }

  void reset_store() {
    store_.get_objects().clear();
    ASSERT_TRUE(write_archive_marker(store_, {log_id_}));
  }

  InstrumentedStore store_;
  ArchiveExtent extent_;
  std::function<bool(size_t)> is_in_gap_ = [](size_t /*batch_index*/) { return false; };
  int64_t local_reads_until_trim_ = -1;
  LogId log_id_ = kLogId;
  Log log_ = fork_log({}, 0, 300, 1);
  UploadOptions options_{.object_bytes = kObjectBytes};
};

}  // namespace rwal
