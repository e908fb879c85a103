#include "recovery/archive_time_search.h"

#include <gtest/gtest.h>

#include <random>

#include "archive/audit/archive_expiry.h"
#include "archive/format/archive_marker.h"
#include "format/commit.h"
#include "support/archive_batches.h"
#include "support/error_code.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

/// An archive of 24 batches with random resets, whose objects can hold several runs. The parameter is the
/// seed.
class ArchiveTimeSearchTest : public testing::TestWithParam<int> {
 protected:
  static constexpr LogId kTimedLogId{1};
  static constexpr int64_t kMaxTime = 50;

  void SetUp() override {
    ASSERT_TRUE(write_archive_marker(store_, {kTimedLogId}));
    std::mt19937 random(GetParam());
    std::vector<Batch> object;
    for (uint64_t time = 10; batches_.size() < 24 || !object.empty();) {
      time = random() % 6 == 0 ? 1 + random() % 30 : time + random() % 3;
      object.push_back(append_batch(Duration(time), /*has_commit=*/random() % 4 != 0));
      if (random() % 3 == 0) archive_object(std::exchange(object, {}), list_run_starts());
    }
  }

  Batch append_batch(Duration unix_time, bool has_commit) {
    BatchBuilder builder;
    if (has_commit) {
      std::string body;
      append_commit(std::array{Record("payout")}, body);
      builder.add_entry({.body_checksum = verify_commits(body)->checksum, .commit_count = 1},
                        SharedBytes(body));
      commit_times_.emplace_back(unix_time);
    } else {
      builder.add_control_record(TrimRecord{});
    }
    batches_.push_back(
        builder.build(batches_.empty() ? LogPosition{} : batches_.back().get_end(), Epoch{1}, {}, unix_time));
    time_runs_.apply_batch(batches_.back().get_header());
    return batches_.back();
  }

  [[nodiscard]] std::vector<TimeRunStart> list_run_starts() const {
    std::vector<TimeRunStart> starts(time_runs_.runs.size());
    std::ranges::transform(time_runs_.runs, starts.begin(), [](const TimeRun& run) {
      return TimeRunStart{run.first_batch_index, run.first_lsn, run.first_unix_time};
    });
    return starts;
  }

  void archive_object(const std::vector<Batch>& object, const std::vector<TimeRunStart>& starts) {
    ASSERT_TRUE(archive_batches(store_, kTimedLogId, object_ends_.back(), object, starts));
    object_ends_.push_back(object.back().get_end());
  }

  MemoryObjectStore store_;
  ArchiveReader reader_{store_, kTimedLogId};
  std::vector<Batch> batches_;
  std::vector<UtcTime> commit_times_;
  std::vector<LogPosition> object_ends_{LogPosition{}};
  TimeRuns time_runs_;
};

TEST_P(ArchiveTimeSearchTest, FindsTheSameCommitsAsALinearScan) {
  const TimeRuns runs = load_time_runs(reader_).value();
  for (int64_t time = 0; time < kMaxTime; ++time) {
    const UtcTime from_time{Duration(time)};
    const UtcTime to_time = from_time + Duration(time % 7);
    std::vector<uint64_t> expected_lsns;
    for (size_t index = 0; index < commit_times_.size(); ++index) {
      if (commit_times_[index] >= from_time && commit_times_[index] <= to_time)
        expected_lsns.push_back(index + 1);
    }
    std::vector<uint64_t> lsns;
    const std::vector<TimeRun> selected = runs.select_runs(from_time, to_time).value();
    for (const TimeRun& run : selected) {
      const LsnRange range = find_archived_range(reader_, run, from_time, to_time).value();
      for (uint64_t lsn = range.first.value; lsn <= range.last.value; ++lsn) lsns.push_back(lsn);
    }
    EXPECT_EQ(lsns, expected_lsns) << "time=" << time;
  }
}

TEST_P(ArchiveTimeSearchTest, FindsARestoreBoundaryOnlyIfTheTimePartitionsTheCommits) {
  for (UtcTime time; time < UtcTime(Duration(kMaxTime)); time += Duration(1)) {
    const auto is_early = [&](UtcTime commit_time) { return commit_time < time; };
    const auto boundary = find_archived_boundary(reader_, time);
    if (std::ranges::is_partitioned(commit_times_, is_early)) {
      EXPECT_EQ(boundary.value().lsn.value, std::ranges::count_if(commit_times_, is_early) + 1);
    } else {
      EXPECT_EQ(get_error_code(boundary), ErrorCode::kInvalidArgument);
    }
  }
}

TEST_P(ArchiveTimeSearchTest, ExpiryEndsBeforeTheFirstObjectThatReachesTheCutoff) {
  for (int64_t cutoff = 0; cutoff < kMaxTime; ++cutoff) {
    const auto recent = std::ranges::find_if(
        batches_, [&](const Batch& batch) { return batch.get_header().unix_time_ns >= cutoff; });
    std::optional<BatchIndex> expected_index;
    for (const LogPosition& end : object_ends_) {
      if (recent != batches_.end() && end.batch_index < recent->get_index())
        expected_index = end.batch_index + 1;
    }
    EXPECT_EQ(find_first_recent_object(reader_, time_runs_.runs, Duration(cutoff)).value(), expected_index);
  }
}

TEST_P(ArchiveTimeSearchTest, RejectsARunThatNoBatchStarts) {
  const Duration unix_time = time_runs_.get_last_time();
  const Batch batch = append_batch(unix_time, /*has_commit=*/true);
  std::vector<TimeRunStart> starts = list_run_starts();
  starts.push_back({batch.get_index(), batch.get_header().first_lsn, unix_time - Duration(GetParam() % 2)});
  archive_object({batch}, starts);
  EXPECT_EQ(get_error_code(load_time_runs(reader_)), ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveTimeSearchTest, testing::Range(0, 12));

}  // namespace
}  // namespace rwal
