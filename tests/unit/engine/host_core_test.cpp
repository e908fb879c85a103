#include "engine/core/host_core.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;
using Step = HostCore::Step;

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

}  // namespace
}  // namespace rwal
