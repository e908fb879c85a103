#include "simulation/history_checker.h"

#include "simulation/test/violation_matcher.h"

namespace rwal::simulation {
namespace {

Outcome make_confirmation(uint64_t lsn) { return {.kind = OutcomeKind::kConfirmed, .lsn = {lsn}}; }
Outcome make_refusal() { return {.kind = OutcomeKind::kRefused}; }

class HistoryCheckerTest : public testing::Test {
 protected:
  uint32_t open_named_writer() {
    const uint32_t writer_index = history_.add_writer("engine");
    history_.record_open(writer_index, history_.get_commit_lsn());
    return writer_index;
  }

  HistoryChecker history_;
  CommitKey first_ = history_.record_submission(history_.add_writer(""));
  CommitKey second_ = history_.record_submission(first_.writer_index);
};

TEST_F(HistoryCheckerTest, RejectsDuplicateCommit) {
  history_.record_commit(first_);
  EXPECT_THAT([&] { history_.record_commit(first_); }, violates_check("at_most_once"));
}

TEST_F(HistoryCheckerTest, RejectsExpiryOnlyOfAwaitedOutcome) {
  const Outcome expired{.kind = OutcomeKind::kUnknown, .reason = {ErrorCode::kExpired}};
  history_.record_resolution(first_, expired);
  EXPECT_THAT([&] { history_.record_outcome(second_, expired); }, violates_check("resolution"));
}

TEST_F(HistoryCheckerTest, RejectsFenceByEarlierWriter) {
  const uint32_t earlier_index = open_named_writer();
  const uint32_t later_index = open_named_writer();
  history_.record_fence(earlier_index);
  EXPECT_THAT([&] { history_.record_fence(later_index); }, violates_check("writer_fencing"));
}

TEST_F(HistoryCheckerTest, RejectsCommitsOutOfWriterOrder) {
  history_.record_commit(second_);
  EXPECT_THAT([&] { history_.record_commit(first_); }, violates_check("writer_order"));
}

TEST_F(HistoryCheckerTest, RejectsCommitThatWasNeverSubmitted) {
  EXPECT_THAT([&] { history_.record_commit({.commit_index = 2}); }, violates_check("integrity"));
}

TEST_F(HistoryCheckerTest, RejectsRefusalBeforeAndAfterCommit) {
  history_.record_commit(first_);
  EXPECT_THAT([&] { history_.record_outcome(first_, make_refusal()); }, violates_check("refusal"));
  history_.record_outcome(second_, make_refusal());
  EXPECT_THAT([&] { history_.record_commit(second_); }, violates_check("refusal"));
}

TEST_F(HistoryCheckerTest, RejectsWrongLsnAndUncommittedRead) {
  history_.record_commit(first_);
  EXPECT_THAT([&] { history_.record_outcome(first_, make_confirmation(2)); }, violates_check("one_order"));
  EXPECT_THAT([&] { history_.record_read(Lsn{2}, second_); }, violates_check("one_order"));
}

TEST_F(HistoryCheckerTest, RequiresExactlyOneOutcome) {
  history_.record_outcome(first_, make_refusal());
  EXPECT_THAT([&] { history_.record_outcome(first_, make_refusal()); }, violates_check("one_outcome"));
  EXPECT_THAT([&] { history_.check_all_commits_ended(); }, violates_check("one_outcome"));
}

TEST_F(HistoryCheckerTest, RejectsUnknownResolutionUnlessExpired) {
  history_.record_resolution(first_, {.reason = {ErrorCode::kExpired}});
  EXPECT_THAT([&] { history_.record_resolution(first_, {}); }, violates_check("resolution"));
}

TEST_F(HistoryCheckerTest, RejectsStaleAndUncommittedCommitLsn) {
  history_.record_commit(first_);
  history_.record_read(Lsn{1}, first_);
  const Lsn observed_lsn = history_.get_observed_lsn();
  EXPECT_THAT([&] { history_.record_commit_lsn(observed_lsn, Lsn{0}); }, violates_check("linearizability"));
  EXPECT_THAT([&] { history_.record_commit_lsn(observed_lsn, Lsn{2}); }, violates_check("linearizability"));
}

TEST_F(HistoryCheckerTest, RejectsNamedCommitWithoutPredecessor) {
  const uint32_t writer_index = open_named_writer();
  history_.record_submission(writer_index);
  const CommitKey dependent = history_.record_submission(writer_index);
  EXPECT_THAT([&] { history_.record_commit(dependent); }, violates_check("dependency"));
}

TEST_F(HistoryCheckerTest, RejectsCommitThatAppearsAfterReset) {
  const CommitKey key = history_.record_submission(open_named_writer());
  history_.record_open(key.writer_index, Lsn{0});
  EXPECT_THAT([&] { history_.record_commit(key); }, violates_check("refusal"));
}

TEST_F(HistoryCheckerTest, RejectsCommitOfFencedWriter) {
  const CommitKey key = history_.record_submission(open_named_writer());
  open_named_writer();
  EXPECT_THAT([&] { history_.record_commit(key); }, violates_check("writer_fencing"));
}

}  // namespace
}  // namespace rwal::simulation
