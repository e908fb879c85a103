#include "replica/log/time_runs.h"

#include <gtest/gtest.h>

#include "replica/service/expiry_guard.h"

namespace rwal {
namespace {

/// Batch `first_index + n` has one commit with that lsn, and the time `times[n]`.
void apply_times(TimeRuns& runs, uint64_t first_index, const std::vector<int64_t>& times) {
  for (uint64_t index = first_index; const int64_t time : times) {
    runs.apply_batch({.commit_count = 1, .batch_index = {index}, .first_lsn = {index}, .unix_time_ns = time});
    ++index;
  }
}

TEST(TimeRunsTest, StartsAReaderInTheFirstRunThatReachesTheTime) {
  TimeRuns runs;
  apply_times(runs, 1, {10, 10, 900, 30, 40});
  for (const auto& [time, lsn] : {std::pair(5, Lsn{1}), {30, Lsn{1}}, {900, Lsn{1}}, {901, Lsn{4}}})
    EXPECT_EQ(runs.select_run(Duration(time)).value().first_lsn, lsn);
  EXPECT_EQ(runs.select_run(Duration(30), Lsn{4}).value().first_lsn, Lsn{4});
}

TEST(TimeRunsTest, SelectsEveryRunThatOverlapsARange) {
  TimeRuns runs;
  apply_times(runs, 1, {50, 60, 10, 20, 15, 55, 1});
  const auto list_first_lsns = [&](int64_t from_time, int64_t to_time) {
    const auto selected = runs.select_runs(UtcTime(Duration(from_time)), UtcTime(Duration(to_time))).value();
    std::vector<uint64_t> lsns(selected.size());
    std::ranges::transform(selected, lsns.begin(), [](const TimeRun& run) { return run.first_lsn.value; });
    return lsns;
  };
  EXPECT_EQ(list_first_lsns(21, 50), (std::vector<uint64_t>{1, 5, 7}));
  EXPECT_EQ(list_first_lsns(20, 49), (std::vector<uint64_t>{3, 5, 7}));
}

TEST(TimeRunsTest, ExpiryGuardChecksEveryRunOfThePrefix) {
  LogState state;
  apply_times(state.time_runs, 1, {10, 900, 20, 30});
  const auto is_allowed = [&](uint64_t last_index, int64_t last_time, int64_t retention) {
    const ChainPoint end{.position = {.batch_index = {last_index}}, .unix_time = Duration(last_time)};
    return check_archive_retention(state, end, Duration(retention), Duration(1000)).has_value();
  };
  EXPECT_TRUE(is_allowed(1, 10, 990));
  EXPECT_FALSE(is_allowed(1, 10, 991));
  EXPECT_FALSE(is_allowed(3, 20, 101));
  EXPECT_TRUE(is_allowed(3, 20, 100));
  state.archive.extent.expired.position.batch_index = {2};
  EXPECT_TRUE(is_allowed(3, 20, 101));
}

TEST(TimeRunsTest, RefusesATimeAmongCommitsThatHaveNone) {
  TimeRuns runs;
  apply_times(runs, 1, {0, 0});
  EXPECT_FALSE(runs.select_run(Duration(10)));
  apply_times(runs, 3, {10});
  EXPECT_FALSE(runs.select_run(Duration(9)));
  EXPECT_EQ(runs.select_run(Duration(10)).value().first_lsn, Lsn{3});
}

TEST(TimeRunsTest, DropsARunThatARecoveryRemoved) {
  TimeRuns runs;
  apply_times(runs, 1, {10, 20, 900, 30});
  apply_times(runs, 2, {50});
  EXPECT_EQ(runs.select_run(Duration(40)).value().last_lsn, Lsn{1});
  ASSERT_EQ(runs.runs.size(), 2);
  EXPECT_EQ(runs.runs.back().first_lsn, Lsn{2});
}

}  // namespace
}  // namespace rwal
