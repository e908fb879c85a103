#include "server/node_space.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

constexpr uint64_t kSpaceBudget = 1000 * kMiB;

/// Returns the state of an initial log whose budget is that of its node.
StorageState create_limited_state(NodeSpace& space, uint64_t used_mib, uint64_t prewritten_mib) {
  StorageState state{.capacity_bytes = 950 * kMiB,
                     .segment_bytes = 10 * kMiB,
                     .free_bytes = (950 - used_mib) * kMiB,
                     .unprepared_bytes = (950 - used_mib - prewritten_mib) * kMiB,
                     .has_unprepared_segment = true};
  space.limit_initial_log(state, 5 * kMiB);
  return state;
}

TEST(NodeSpaceTest, AnInitialLogWithoutAVolumeOrANodeBudgetKeepsItsOwnBudget) {
  NodeSpace space(kSpaceBudget);
  const StorageState state = create_limited_state(space, 500, 40);
  EXPECT_EQ(state.free_bytes, 450 * kMiB);
  EXPECT_EQ(state.requested_trim_bytes, 0);
  NodeSpace unlimited(0);
  unlimited.set_volume_bytes(kSpaceBudget);
  EXPECT_EQ(create_limited_state(unlimited, 500, 40), state);
  EXPECT_EQ(unlimited.get_max_volume_bytes(), UINT64_MAX);
}

TEST(NodeSpaceTest, EachGrowsOnlyIntoWhatTheOtherLeaves) {
  NodeSpace space(kSpaceBudget);
  space.set_volume_bytes(600 * kMiB);
  const StorageState state = create_limited_state(space, 200, 40);
  EXPECT_EQ(state.free_bytes, 170 * kMiB);
  EXPECT_EQ(state.get_writable_bytes(), 40 * kMiB);
  EXPECT_GT(state.requested_trim_bytes, 0);
  EXPECT_EQ(space.get_max_volume_bytes(), 730 * kMiB);

  space.set_volume_bytes(730 * kMiB);
  EXPECT_FALSE(create_limited_state(space, 200, 40).has_unprepared_segment);
  EXPECT_TRUE(create_limited_state(space, 238, 2).has_unprepared_segment);
}

TEST(NodeSpaceTest, AQuarterIsLeftForTheVolume) {
  NodeSpace space(kSpaceBudget);
  space.set_volume_bytes(kMiB);
  EXPECT_EQ(create_limited_state(space, 0, 40).capacity_bytes, 720 * kMiB);
  create_limited_state(space, 0, 950);
  EXPECT_EQ(space.get_max_volume_bytes(), 250 * kMiB);
}

}  // namespace
}  // namespace rwal
