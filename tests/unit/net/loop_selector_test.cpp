#include "net/loop_selector.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

TEST(LoopSelectorTest, FillsTheHandlersLoopFirst) {
  LoopSelector selector({.socket_loop_count = 2, .handler_connection_count = 2, .background_loop_count = 1});
  for (const size_t index : {0, 0, 1, 2, 1})
    EXPECT_EQ(selector.add_connection(ConnectionPurpose::kCommits), index);
  selector.remove_connection(0, ConnectionPurpose::kCommits);
  EXPECT_EQ(selector.add_connection(ConnectionPurpose::kCommits), 0);
  EXPECT_EQ(selector.add_connection(ConnectionPurpose::kStream), 0);
  EXPECT_EQ(selector.add_connection(ConnectionPurpose::kReads), 3);
}

TEST(LoopSelectorTest, FirstSharedSocketsOfReadersAndSparesUseOneLoop) {
  LoopSelector selector({.background_loop_count = 2});
  for (int count = 0; count < 32; ++count) {
    EXPECT_EQ(selector.add_connection(ConnectionPurpose::kSpareStream, /*is_shared=*/true), 1);
    EXPECT_EQ(selector.add_connection(ConnectionPurpose::kReads, /*is_shared=*/true), 1);
  }
  EXPECT_EQ(selector.add_connection(ConnectionPurpose::kReads, /*is_shared=*/true), 2);
}

TEST(LoopSelectorTest, SpreadsWritersOverSocketLoops) {
  LoopSelector selector({.socket_loop_count = 2});
  for (const size_t index : {1, 2, 1}) EXPECT_EQ(selector.add_connection(ConnectionPurpose::kCommits), index);
  EXPECT_EQ(selector.add_connection(ConnectionPurpose::kControl), 0);
}

}  // namespace
}  // namespace rwal
