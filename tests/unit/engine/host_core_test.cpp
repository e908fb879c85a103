#include "engine/core/host_core.h"

#include <gmock/gmock.h>

#include "engine/core/commit_call.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using Step = HostCore::Step;

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kWriterId = 7;
constexpr std::array<Record, 1> kRecords{"wallet"};

/// Starts with an active instance at lsn 0. The parameter selects a pipelined engine.
class HostCoreTest : public testing::TestWithParam<bool> {
 protected:
  HostCoreTest() {
    core_.request_takeover();
    expect_step(Step::kForceTakeover);
    core_.handle_writer_opened(Lsn{}, now_);
    expect_step(Step::kFetchInfo);
    core_.handle_info(EngineInfo{}, now_);
  }

  void expect_step(Step step) { EXPECT_EQ(core_.start_step(now_, /*may_call_engine=*/true), step); }

  void deliver_outcome(const Outcome& outcome) {
    core_.handle_outcome(this, outcome, now_);
    expect_step(Step::kDeliver);
    std::vector<HostCore::Delivery> deliveries;
    core_.take_deliveries(deliveries);
    if (outcome.is_confirmed()) core_.advance_to(outcome.lsn);
    core_.finish_step({}, now_);
  }

  void discard_if_pipelined() {
    if (!GetParam()) return;
    expect_step(Step::kDiscard);
    core_.finish_step({}, now_);
  }

  /// Returns the barrier that the read starts, if any.
  std::optional<ReadQueue::Barrier> start_read() {
    EXPECT_TRUE(core_.admit_read(nullptr, now_));
    return core_.start_barrier(now_);
  }

  void answer_barrier(const std::optional<ReadQueue::Barrier>& barrier, uint64_t holder_id = kWriterId) {
    core_.handle_barrier(barrier.value(), EngineInfo{.holder_id = holder_id}, kWriterId, now_);
  }

  std::vector<std::string> take_read_results() {
    std::vector<ReadQueue::Delivery> deliveries;
    core_.take_read_deliveries(now_, deliveries);
    std::vector<std::string> results;
    results.reserve(deliveries.size());
    for (const auto& [ticket, result] : deliveries)
      results.emplace_back(result ? "confirmed" : get_error_name(result.error().code));
    return results;
  }

  TimePoint now_;
  HostCore core_{{.commit_prefix = "wallet", .is_pipelined = GetParam(), .timeout = 3s}, Lsn{}};
};

INSTANTIATE_TEST_SUITE_P(Pipelined, HostCoreTest, testing::Bool());

TEST_P(HostCoreTest, ReadsLogWhileResetFailsWithLogFull) {
  ASSERT_TRUE(core_.admit_commit(kRecords));
  deliver_outcome({.kind = OutcomeKind::kRefused, .reason = {ErrorCode::kLogFull}});
  discard_if_pipelined();
  core_.observe_log_end(Lsn{1});
  expect_step(Step::kResetWriter);
  core_.handle_writer_opened(make_error({ErrorCode::kLogFull}), now_);
  now_ += 1s;
  expect_step(Step::kRead);
  EXPECT_EQ(core_.get_read_end(), Lsn{1});
  core_.advance_to(Lsn{1});
  core_.finish_step({}, now_);
  expect_step(Step::kResetWriter);
}

TEST_P(HostCoreTest, ReadSharesOnlyBarrierThatIsSentAfterIt) {
  std::vector<std::optional<ReadQueue::Barrier>> barriers;
  while (const auto barrier = start_read()) barriers.push_back(barrier);
  EXPECT_FALSE(start_read());
  for (const auto& barrier : barriers) {
    answer_barrier(barrier);
    EXPECT_THAT(take_read_results(), ElementsAre("confirmed"));
  }
  answer_barrier(core_.start_barrier(now_));
  EXPECT_THAT(take_read_results(), ElementsAre("confirmed", "confirmed"));
  EXPECT_FALSE(core_.start_barrier(now_));
}

TEST_P(HostCoreTest, BarrierThatNamesAnotherHolderEndsHost) {
  answer_barrier(start_read(), kWriterId + 1);
  EXPECT_THAT(take_read_results(), ElementsAre("writer_fenced"));
  EXPECT_TRUE(core_.is_ended());
}

TEST_P(HostCoreTest, ReadFailsAtItsTimeoutWithoutEndingHost) {
  const auto barrier = start_read();
  now_ += 2s;
  start_read();
  EXPECT_THAT(take_read_results(), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(take_read_results(), ElementsAre("unavailable"));
  answer_barrier(barrier);
  EXPECT_THAT(take_read_results(), IsEmpty());
  EXPECT_TRUE(core_.is_active());
}

TEST_P(HostCoreTest, FailedCommitFailsReadsOfPipelinedEngineUntilDiscard) {
  ASSERT_TRUE(core_.admit_commit(kRecords));
  answer_barrier(start_read());
  EXPECT_EQ(core_.has_read_delivery(), !GetParam());
  deliver_outcome({.kind = OutcomeKind::kRefused, .reason = {ErrorCode::kLogFull}});
  EXPECT_THAT(take_read_results(), ElementsAre(GetParam() ? "log_full" : "confirmed"));
  if (GetParam()) {
    EXPECT_FALSE(core_.admit_read(nullptr, now_));
  }
  discard_if_pipelined();
  answer_barrier(start_read());
  EXPECT_THAT(take_read_results(), ElementsAre("confirmed"));
}

TEST_P(HostCoreTest, CallWithoutOutcomeEndsWithinTenTimeouts) {
  const TimePoint deadline = now_ + 30s;
  CommitCall call(now_, 3s);
  ASSERT_EQ(call.advance(core_, kRecords, now_), CommitCall::Action::kSubmit);
  now_ += 3s;
  deliver_outcome({.kind = OutcomeKind::kUnknown});
  call.handle_delivery(make_error({ErrorCode::kOutcomeUnknown}), now_);
  discard_if_pipelined();
  while (call.advance(core_, kRecords, now_) == CommitCall::Action::kWait) {
    now_ += 50ms;
    expect_step(Step::kResetWriter);
    now_ += core_.get_step_timeout(now_);
    core_.handle_writer_opened(make_error({ErrorCode::kUnavailable}), now_);
  }
  EXPECT_LE(now_, deadline);
  EXPECT_GT(now_, deadline - 1s);
}

TEST_P(HostCoreTest, StopReadsCommitsOfOtherWritersBeforeConfirmedOnes) {
  ASSERT_TRUE(core_.admit_commit(kRecords));
  core_.stop_host({ErrorCode::kClosed});
  core_.handle_outcome(this, {.kind = OutcomeKind::kConfirmed, .lsn = Lsn{2}}, now_);
  expect_step(Step::kRead);
  EXPECT_EQ(core_.select_commit(Lsn{1}, std::array<Record, 1>{"other"}), false);
  core_.advance_to(Lsn{1});
  core_.finish_step({}, now_);
  expect_step(Step::kDeliver);
  std::vector<HostCore::Delivery> deliveries;
  core_.take_deliveries(deliveries);
  EXPECT_EQ(deliveries.at(0).result.value_or(Lsn{}), Lsn{2});
}

TEST_P(HostCoreTest, ReservesPrefixOnlyAfterConflictOfPipelinedEngineInUse) {
  if (!GetParam()) return;
  // Returns the reservation of the reset, which takes 100 ms.
  const auto recover_from_conflict = [&](bool has_call) {
    const Lsn lsn = core_.get_applied_lsn() + 1;
    core_.observe_log_end(lsn);
    EXPECT_EQ(core_.start_step(now_, /*may_call_engine=*/false), Step::kRead);
    EXPECT_FALSE(core_.select_commit(lsn, kRecords));
    core_.finish_step({}, now_);
    EXPECT_FALSE(has_call && core_.admit_commit(kRecords));
    discard_if_pipelined();
    expect_step(Step::kResetWriter);
    const Duration duration = core_.get_reservation_duration();
    core_.handle_writer_opened(lsn, now_ += 100ms);
    expect_step(Step::kFetchInfo);
    core_.handle_info(EngineInfo{Lsn{9}}, now_);
    expect_step(Step::kRead);
    core_.advance_to(lsn);
    core_.finish_step({}, now_);
    return duration;
  };
  ASSERT_TRUE(core_.admit_commit(kRecords));
  deliver_outcome({.kind = OutcomeKind::kRefused, .reason = {ErrorCode::kTooLarge}});
  discard_if_pipelined();
  expect_step(Step::kResetWriter);
  EXPECT_EQ(core_.get_reservation_duration(), 0ms);
  core_.handle_writer_opened(Lsn{}, now_);
  expect_step(Step::kFetchInfo);
  core_.handle_info(EngineInfo{Lsn{9}}, now_);

  EXPECT_EQ(recover_from_conflict(/*has_call=*/true), 250ms);
  EXPECT_EQ(recover_from_conflict(/*has_call=*/true), 600ms);
  EXPECT_EQ(recover_from_conflict(/*has_call=*/false), 0ms);
}

}  // namespace
}  // namespace rwal
