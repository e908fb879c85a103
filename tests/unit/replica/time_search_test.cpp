#include "replica/log/time_search.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "support/error_code.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

TEST(TimeSearchTest, ReseededNodeReportsTrimmedOnlyIfNoRetainedCommitCanMatch) {
  NullEnvironment environment;
  ReplicaComponents node({.node = "n1"}, {environment, environment, environment, environment});
  LogState state;
  state.trimmed = {.batch_index = {10}, .lsn = {10}};
  state.end = {.batch_index = {20}, .lsn = {20}};
  node.log.install_state(state);

  const auto search_through = [&](Lsn last_lsn) {
    const TimeRun run{.first_lsn = {1}, .last_lsn = last_lsn, .last_unix_time = Duration(200)};
    return TimeSearch(node.log, node.loader, run, Duration(100)).advance();
  };
  EXPECT_EQ(get_error_code(search_through(state.trimmed.lsn)), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(search_through(state.end.lsn)), ErrorCode::kUnavailable);
}

TEST(TimeSearchTest, FindsFirstRetainedCommitOnlyAfterTheLastExpiredTime) {
  NullEnvironment environment;
  ReplicaComponents node({.node = "n1"}, {environment, environment, environment, environment});
  LogState state;
  state.end = state.archived = state.trimmed = {.batch_index = {10}, .lsn = {10}};
  state.archive.extent.expired = {.position = state.trimmed, .unix_time = Duration(100)};
  node.log.install_state(state);

  const TimeRun run{
      .last_batch_index = {11}, .first_lsn = {1}, .last_lsn = {10}, .last_unix_time = Duration(200)};
  EXPECT_EQ(get_error_code(TimeSearch(node.log, node.loader, run, Duration(100)).advance()),
            ErrorCode::kTrimmed);
  EXPECT_EQ(TimeSearch(node.log, node.loader, run, Duration(101)).advance().value(), Lsn{11});
}

}  // namespace
}  // namespace rwal
