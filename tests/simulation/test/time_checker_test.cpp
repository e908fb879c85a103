#include "simulation/time_checker.h"

#include "violation_matcher.h"

namespace rwal::simulation {
namespace {

TEST(TimeCheckerTest, RejectsADecreaseWithoutAResetAndATimeBeyondTheCap) {
  TimeChecker checker;
  checker.record_committed_batch({Lsn{1}, 11s}, {10s});
  EXPECT_THROW(checker.record_committed_batch({Lsn{2}, 12s}, {10s}), Violation);
  EXPECT_THROW(checker.record_committed_batch({Lsn{2}, 10s}, {10s}), Violation);
  checker.record_committed_batch({Lsn{2}, 10s, /*has_reset=*/true}, {10s});
}

TEST(TimeCheckerTest, RejectsAReaderThatStartsEarlyOrLate) {
  TimeChecker checker;
  checker.record_committed_batch({Lsn{2}, 1s}, {10s});
  checker.record_committed_batch({Lsn{4}, 3s}, {10s});
  checker.check_reader_start(2s, Lsn{3});
  EXPECT_THROW(checker.check_reader_start(2s, Lsn{2}), Violation);
  EXPECT_THROW(checker.check_reader_start(2s, Lsn{4}), Violation);
}

TEST(TimeCheckerTest, RejectsAReaderThatOmitsARun) {
  TimeChecker checker;
  checker.record_committed_batch({Lsn{1}, 9s}, {10s});
  checker.record_committed_batch({Lsn{2}, 2s, /*has_reset=*/true}, {10s});
  checker.check_reader_start(2s, Lsn{1});
  EXPECT_THROW(checker.check_reader_start(2s, Lsn{2}), Violation);
}

TEST(TimeCheckerTest, RejectsAFrozenTimeOutsideAnUncertainPeriod) {
  TimeChecker checker;
  checker.record_committed_batch({Lsn{1}, 10s}, {12s, 12s});
  TimeChecker::BatchTime batch{.last_lsn = {2}, .unix_time = 10s, .commit_batch_index = {1}};
  EXPECT_THROW(checker.record_committed_batch(batch, {12s, 12s}), Violation);
  batch.is_uncertain = true;
  checker.record_committed_batch(batch, {12s, 12s});
}

}  // namespace
}  // namespace rwal::simulation
