#include <gmock/gmock.h>

#include "format/format1_layout.h"
#include "replica/log/log_state.h"

namespace rwal {
namespace {

using testing::ElementsAre;

constexpr LogId kUnnamed;
constexpr LogId kFirst{1};
constexpr LogId kSecond{2};
constexpr LogId kThird{3};

void start_epoch(LogState& state, LogId log_id, uint64_t previous_lsn) {
  state.trimmed = state.end = {.epoch = state.end.epoch + 1, .lsn = Lsn{previous_lsn}};
  state.apply_record(EpochStartRecord{log_id}, /*max_generation_count=*/8);
}

TEST(LineageTest, AcceptsAPositionOnlyWhereItsBranchSharesTheCommits) {
  LogState state;
  for (const auto& [log_id, lsn] :
       {std::pair(kFirst, 0), {kFirst, 5}, {kSecond, 10}, {kSecond, 15}, {kThird, 20}})
    start_epoch(state, log_id, lsn);
  for (const auto& [log_id, lsn] : {std::pair(kUnnamed, Lsn{10}), {kFirst, Lsn{10}}, {kSecond, Lsn{20}}}) {
    EXPECT_TRUE(state.lineage.check_position(kThird, log_id, lsn));
    EXPECT_FALSE(state.lineage.check_position(kThird, log_id, lsn + 1));
  }
  EXPECT_TRUE(state.lineage.check_position(kThird, kThird, Lsn{99}));
  EXPECT_FALSE(state.lineage.check_position(kThird, LogId{9}, Lsn{}));
}

TEST(LineageTest, LowersEarlierForksWhenALaterOneCutsBelowThem) {
  LogState state;
  start_epoch(state, kFirst, 0);
  start_epoch(state, kSecond, 10);
  state.history.pop_back();
  start_epoch(state, kThird, 4);
  EXPECT_FALSE(state.lineage.check_position(kThird, kFirst, Lsn{5}));
}

TEST(LineageTest, AssumesTheEarliestForkThatAGapMayHide) {
  LogState state;
  for (const auto& [log_id, lsn] :
       {std::pair(kFirst, 0), {kUnnamed, 3}, {kFirst, 5}, {kUnnamed, 10}, {kSecond, 20}})
    start_epoch(state, log_id, lsn);
  EXPECT_THAT(state.lineage.branches, ElementsAre(RelatedBranch{kFirst, Lsn{5}}));
}

TEST(LineageTest, OutlastsTheEpochHistoryAndASnapshot) {
  LogState state;
  start_epoch(state, kFirst, 0);
  for (uint64_t lsn = 10; lsn < 1100; ++lsn) start_epoch(state, kSecond, lsn);
  ASSERT_EQ(state.history.front().start.log_id, kSecond);
  EXPECT_THAT(decode_log_state(create_snapshot(state).state).value().lineage.branches,
              ElementsAre(RelatedBranch{kFirst, Lsn{10}}));
}

TEST(LineageTest, FindsTheForksInASnapshotOfFormat1) {
  LogState state;
  start_epoch(state, kFirst, 0);
  start_epoch(state, kSecond, 10);
  // No consumers, nodes, generations or names, and the three counters of the writer table.
  const std::string empty_tables(4 * sizeof(uint32_t) + 3 * sizeof(uint64_t), '\0');
  const std::string position = encode_value(state.end);
  const SharedBytes bytes(encode_value(uint32_t{1}) + position + position + position + encode_value(false) +
                          encode_value(state.history) + empty_tables);
  EXPECT_THAT(decode_log_state(bytes).value().lineage.branches, ElementsAre(RelatedBranch{kFirst, Lsn{10}}));
}

TEST(LineageTest, MarksOnlyTheGenerationsThatAreOpenAtAFork) {
  LogState state;
  start_epoch(state, kFirst, 0);
  state.writers.apply_open({.writer_id = 9, .generation = 1}, 8);
  state.writers.apply_open({.writer_id = 9, .generation = 2, .previous_generation = 1}, 8);
  start_epoch(state, kSecond, 10);
  state.writers.apply_open({.writer_id = 11, .generation = 3}, 8);
  start_epoch(state, kSecond, 20);
  for (const uint64_t generation : {1, 2, 3})
    EXPECT_EQ(state.writers.generations.at(generation).was_open_at_fork, generation == 2);
}

}  // namespace
}  // namespace rwal
