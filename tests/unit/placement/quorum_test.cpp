#include "placement/quorum.h"

#include "test_catalog.h"

namespace rwal {
namespace {

/// Bit `index` of `mask` selects the node with the number `index + 1`.
bool is_mask_quorum(const Catalog& catalog, uint64_t mask) {
  return is_quorum(catalog.nodes, [&](const std::string& node) {
    return ((mask >> (std::stoul(node.substr(1)) - 1)) & 1U) != 0;
  });
}

TEST(QuorumTest, ExactlyOneSideOfEachPartitionIsQuorum) {
  for (size_t node_count = 1; node_count <= 9; ++node_count) {
    for (size_t rack_count = 1; rack_count <= 5; ++rack_count) {
      const Catalog catalog = create_test_catalog(node_count, rack_count);
      for (uint64_t mask = 0; mask < uint64_t{1} << node_count; ++mask)
        ASSERT_NE(is_mask_quorum(catalog, mask), is_mask_quorum(catalog, ~mask)) << node_count << " " << mask;
    }
  }
}

TEST(QuorumTest, SurvivesLossOfLargestRack) {
  Catalog catalog = create_test_catalog(8, 3);
  for (const char* node : {"n5", "n6", "n8"}) catalog.nodes[node].rack = "r0";
  EXPECT_TRUE(is_mask_quorum(catalog, 0b110));
}

TEST(QuorumTest, IgnoresDrainingNodes) {
  Catalog catalog = create_test_catalog(6, 3);
  EXPECT_FALSE(is_mask_quorum(catalog, 0b111000));
  catalog.nodes["n2"].state = NodeState::kDraining;
  EXPECT_TRUE(is_mask_quorum(catalog, 0b111000));
}

}  // namespace
}  // namespace rwal
