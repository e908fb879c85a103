#include "engine/core/commit_selector.h"

#include <gtest/gtest.h>

#include <array>

namespace rwal {
namespace {

constexpr std::array<Record, 1> kVersion1Records{"counter/1"};
constexpr std::array<Record, 1> kVersion2Records{"counter/2"};

TEST(CommitSelectorTest, FailsForMatchingCommitThatActiveInstanceSkipped) {
  CommitSelector selector("counter/");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{1}, "counter/1"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
}

TEST(CommitSelectorTest, ChecksCommitsBeforeFirstTakeover) {
  CommitSelector selector("counter/1");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{5}, "counter/"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
}

TEST(CommitSelectorTest, FailsIfFirstTakeoverContradictsEarlierSelections) {
  for (const std::string prefix : {"counter/", "counter/1"}) {
    CommitSelector selector(prefix);
    ASSERT_TRUE(selector.update_info({Lsn{1}}));
    ASSERT_TRUE(selector.select_commit(Lsn{1}, kVersion2Records));
    EXPECT_EQ(selector.update_info({Lsn{1}, {{Lsn{2}, "counter/"}}}).has_value(), prefix == "counter/");
  }
}

TEST(CommitSelectorTest, ReplacesUnusedPrefixUntilItSelectsCommit) {
  CommitSelector selector("counter/", /*unused_period_count=*/1);
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{5}, "countr/"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_EQ(selector.select_commit(Lsn{9}, kVersion2Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{9}, std::array<Record, 1>{"countr/1"}));
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{5}, "countr/"}, {Lsn{10}, "counter/1"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{9}, kVersion2Records));
}

TEST(CommitSelectorTest, SkipsMatchingCommitOnlyIfActiveInstanceWithWiderPrefixLacksIt) {
  CommitSelector selector("counter/");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{2}, "counter/1"}, {Lsn{4}, "counter/3"}}}));
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
  ASSERT_TRUE(
      selector.update_info({Lsn{9}, {{Lsn{2}, "counter/1"}, {Lsn{4}, "counter/3"}, {Lsn{6}, "counter/"}}}));
  EXPECT_FALSE(selector.select_commit(Lsn{1}, kVersion2Records));
  EXPECT_EQ(selector.select_commit(Lsn{2}, kVersion2Records), CommitSelector::Selection::kSkip);
  EXPECT_EQ(selector.select_commit(Lsn{3}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_EQ(selector.select_commit(Lsn{6}, kVersion2Records), CommitSelector::Selection::kApply);
}

}  // namespace
}  // namespace rwal
