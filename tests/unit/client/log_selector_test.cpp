#include "client/core/log_selector.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

/// The client's servers are "a" and "b" of one log, and "stale" of another.
class LogSelectorTest : public testing::Test {
 protected:
  const std::vector<std::string> servers_{"a", "b", "stale"};
  const TimePoint now_{std::chrono::hours(1)};
  Topology own_{.log_id = LogId{1}, .role = Role::kSpare, .nodes = {{"n1", "a"}, {"n2", "b"}, {"n3", "c"}}};
  const Topology foreign_{.log_id = LogId{2}, .role = Role::kSpare, .nodes = {{"n1", "stale"}}};
  LogSelector selector_{servers_, LogId{}};
};

TEST_F(LogSelectorTest, FirstAnswerSelectsTheLogIfItListsEveryServer) {
  LogSelector selector({"a", "b"}, LogId{});
  selector.record_answer("a", own_, now_);
  EXPECT_EQ(selector.select_log(now_).value(), own_.log_id);
}

TEST_F(LogSelectorTest, DisagreementIsFinal) {
  selector_.record_answer("stale", foreign_, now_);
  EXPECT_EQ(selector_.select_log(now_).value(), std::nullopt);
  selector_.record_answer("a", own_, now_);
  EXPECT_FALSE(selector_.select_log(now_));
  selector_.record_failure("a");
  selector_.record_failure("b");
  EXPECT_FALSE(selector_.select_log(now_));
}

TEST_F(LogSelectorTest, StartingNodeContradictsALogWithOtherAddresses) {
  own_.log_id = {};
  own_.role = Role::kStarting;
  selector_.record_answer("a", own_, now_);
  selector_.record_answer("stale", foreign_, now_);
  EXPECT_FALSE(selector_.select_log(now_));
}

TEST_F(LogSelectorTest, StoppedNodeContradictsALogWithOtherAddresses) {
  own_.log_id = {};
  own_.role = Role::kStopped;
  selector_.record_answer("a", own_, now_);
  selector_.record_answer("stale", foreign_, now_);
  EXPECT_FALSE(selector_.select_log(now_));
}

TEST_F(LogSelectorTest, UnlistedServerDelaysTheSelectionUntilItFailsOrTimesOut) {
  selector_.record_answer("a", own_, now_);
  EXPECT_EQ(selector_.select_log(now_).value(), std::nullopt);
  EXPECT_EQ(selector_.select_log(now_ + LogSelector::kAnswerTimeout).value(), own_.log_id);
  selector_.record_failure("stale");
  EXPECT_EQ(selector_.select_log(now_).value(), own_.log_id);
}

TEST_F(LogSelectorTest, NamedLogIdDecides) {
  LogSelector selector(servers_, own_.log_id);
  selector.record_answer("stale", foreign_, now_);
  EXPECT_EQ(selector.select_log(now_).value(), std::nullopt);
  selector.record_answer("a", own_, now_);
  EXPECT_EQ(selector.select_log(now_).value(), own_.log_id);
}

}  // namespace
}  // namespace rwal
