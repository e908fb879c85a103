#include "simulation/change_checker.h"

#include <gtest/gtest.h>

#include "simulation/context.h"

namespace rwal::simulation {
namespace {

TEST(ChangeCheckerTest, RejectsSecondApplication) {
  ChangeChecker checker;
  checker.record_response("a", make_error(ErrorCode::kOutcomeUnknown, "timeout"));
  checker.record_committed_change("a");
  EXPECT_THROW(checker.record_committed_change("a"), Violation);
}

TEST(ChangeCheckerTest, RejectsRefusalAndApplicationInEitherOrder) {
  ChangeChecker checker;
  const Result<ResponseBody> refusal = make_error(ErrorCode::kNotFound, "no consumer");
  checker.record_response("a", refusal);
  EXPECT_THROW(checker.record_committed_change("a"), Violation);
  checker.record_committed_change("b");
  EXPECT_THROW(checker.record_response("b", refusal), Violation);
}

TEST(ChangeCheckerTest, RejectsApplicationOnlyAfterARequestThatFollowedTheResponse) {
  ChangeChecker checker;
  checker.record_response("a", make_error(ErrorCode::kOutcomeUnknown, "timeout"));
  checker.record_request("c");
  checker.record_response("b", make_error(ErrorCode::kOutcomeUnknown, "timeout"));
  checker.record_committed_change("c");
  checker.record_committed_change("b");
  EXPECT_THROW(checker.record_committed_change("a"), Violation);
}

TEST(ChangeCheckerTest, ReportsSuccessWithoutApplication) {
  ChangeChecker checker;
  checker.record_response("a", ResponseBody{});
  EXPECT_FALSE(checker.are_successful_changes_committed());
  checker.record_committed_change("a");
  EXPECT_TRUE(checker.are_successful_changes_committed());
}

}  // namespace
}  // namespace rwal::simulation
