#include "replica/log/selection.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

constexpr uint64_t kContinuous = 1;
constexpr uint64_t kRestarted = 2;

Fenced make_reply(const std::string& node, uint64_t incarnation, uint64_t epoch = 3,
                  uint64_t batch_index = 10) {
  return {.sender = {node, incarnation}, .log = {.end = {Epoch{epoch}, BatchIndex{batch_index}}}};
}

bool is_selectable(const std::vector<Fenced>& replies, std::vector<Member> standbys = {{"s", kContinuous}}) {
  const ActiveEpoch active{Epoch{3}, BatchIndex{5}, {"p", kContinuous}, std::move(standbys)};
  return is_log_selectable(active, {Epoch{3}, BatchIndex{10}}, replies);
}

TEST(SelectionTest, AcceptsAnyLogBeforeTheFirstEpoch) {
  EXPECT_TRUE(is_log_selectable(std::nullopt, {}, {}));
}

TEST(SelectionTest, AcceptsOneContinuousMemberAndIgnoresALongerReply) {
  EXPECT_TRUE(is_selectable({make_reply("p", kContinuous)}));
  EXPECT_TRUE(is_selectable({make_reply("s", kContinuous), make_reply("p", kContinuous, 3, 11)}));
}

TEST(SelectionTest, NeedsBothMembersAfterTheirRestart) {
  EXPECT_FALSE(is_selectable({make_reply("p", kRestarted), make_reply("spare", kContinuous)}));
  EXPECT_TRUE(is_selectable({make_reply("p", kRestarted), make_reply("s", kRestarted, 0, 0)}));
}

TEST(SelectionTest, RanksByEpochBeforeLength) {
  EXPECT_FALSE(is_selectable({make_reply("p", kRestarted), make_reply("s", kRestarted, 4, 8)}));
  EXPECT_TRUE(is_selectable({make_reply("p", kRestarted), make_reply("s", kRestarted, 2, 99)}));
}

TEST(SelectionTest, RejectsTwoDamagedTails) {
  std::vector replies{make_reply("p", kRestarted), make_reply("s", kRestarted)};
  replies[0].log.is_tail_damaged = true;
  EXPECT_TRUE(is_selectable(replies));
  replies[1].log.is_tail_damaged = true;
  EXPECT_FALSE(is_selectable(replies));
}

TEST(SelectionTest, NeedsTheNamedNodeAfterRecovery) {
  EXPECT_FALSE(is_selectable({make_reply("s", kContinuous)}, {}));
  EXPECT_TRUE(is_selectable({make_reply("p", kRestarted)}, {}));
}

}  // namespace
}  // namespace rwal
