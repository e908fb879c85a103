#include "simulation/engine/engine_simulation.h"

#include "simulation/engine/engine_checker.h"
#include "simulation/test/violation_matcher.h"

namespace rwal::simulation {
namespace {

TEST(EngineSimulationTest, FixedSeedsPassAndReachEveryEvent) {
  constexpr uint64_t kMinSeedCount = 150;
  // Each compiler and each change of the protocol selects other seeds for a rare event.
  constexpr uint64_t kMaxSeedCount = 1000;
  Counters totals;
  uint64_t seed_count = 0;
  while (seed_count < kMinSeedCount ||
         (seed_count < kMaxSeedCount && !list_missing_engine_events(totals).empty())) {
    const uint64_t seed = ++seed_count;
    const SimulationResult result = run_engine_simulation(seed);
    EXPECT_EQ(result.violation, "") << "replay with: rwal-simulate --engines --trace --seed " << seed;
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  EXPECT_THAT(list_missing_engine_events(totals), testing::IsEmpty());
  EXPECT_GE(totals["engine.acknowledged"], 50 * seed_count);
}

class EngineCheckerTest : public testing::Test {
 protected:
  void commit_change(const BalanceChange& change) {
    const CommitKey key = history_.record_submission(history_.add_writer({}));
    checker_.record_submission(key, change);
    history_.record_commit(key);
    state_.apply_change(history_.get_commit_lsn(), change);
  }

  HistoryChecker history_;
  EngineChecker checker_{history_, /*applies_all_commits=*/false};
  EngineState state_;
};

TEST_F(EngineCheckerTest, RejectsStateThatLacksCommit) {
  commit_change({.amount = 100});
  checker_.check_state(Lsn{1}, state_);
  EXPECT_THAT([&] { checker_.check_state(Lsn{1}, {}); }, violates_check("engine_state"));
}

TEST_F(EngineCheckerTest, RejectsCommitFromStaleRead) {
  commit_change({.amount = 5000});
  commit_change({.read_balance = 0, .amount = 90});
  EXPECT_THAT([&] { checker_.check_state(Lsn{2}, state_); }, violates_check("lost_update"));
}

TEST_F(EngineCheckerTest, RejectsStaleAndDirtyReads) {
  commit_change({.amount = 100});
  checker_.check_state(Lsn{1}, state_);
  const BalanceRead concurrent_read = checker_.start_read(0, 0);
  checker_.check_read(checker_.start_read(0, 100), Lsn{1});
  checker_.check_read(concurrent_read, Lsn{1});
  EXPECT_THAT([&] { checker_.check_read(checker_.start_read(0, 0), Lsn{1}); }, violates_check("stale_read"));
  EXPECT_THAT([&] { checker_.check_read(checker_.start_read(0, 150), Lsn{1}); },
              violates_check("dirty_read"));
}

}  // namespace
}  // namespace rwal::simulation
