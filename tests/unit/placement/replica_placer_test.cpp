#include "test_catalog.h"

namespace rwal {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Pair;
using testing::SizeIs;

std::map<std::string, size_t> count_roles(const Catalog& catalog, size_t role_index) {
  std::map<std::string, size_t> counts;
  for (const auto& [name, log] : catalog.logs) ++counts[log.replicas.at(role_index)];
  return counts;
}

TEST(ReplicaPlacerTest, BalancesRolesOverThreeRacksWithFourPartners) {
  Catalog catalog = create_test_catalog(12, 3);
  ASSERT_TRUE(add_logs(catalog, create_test_logs(1000), {}));
  std::map<std::string, std::set<std::string>> groups;
  for (const auto& [name, log] : catalog.logs) {
    EXPECT_EQ(count_log_racks(catalog, log), 3);
    for (const std::string& node : log.replicas)
      groups[node].insert(log.replicas.begin(), log.replicas.end());
  }
  EXPECT_THAT(groups, Each(Pair(testing::_, SizeIs(5))));
  for (size_t role_index = 0; role_index < kReplicaCount; ++role_index)
    EXPECT_THAT(count_roles(catalog, role_index),
                AllOf(SizeIs(12), Each(Pair(testing::_, AllOf(Ge(82), Le(85))))));
}

TEST(ReplicaPlacerTest, BatchesBetweenTwoNodesFlowInOneDirection) {
  Catalog catalog = create_test_catalog(12, 3);
  ASSERT_TRUE(add_logs(catalog, create_test_logs(1000), {}));
  std::map<std::string, std::set<std::string>> receivers;
  for (const auto& [name, log] : catalog.logs) {
    receivers[log.replicas.at(0)].insert(log.replicas.at(1));
    receivers[log.replicas.at(1)].insert(log.replicas.at(2));
  }
  EXPECT_THAT(receivers, AllOf(SizeIs(12), Each(Pair(testing::_, SizeIs(2)))));
}

TEST(ReplicaPlacerTest, PlacesLogsOneByOneAsInOneRequest) {
  Catalog together = create_test_catalog(9, 3);
  Catalog separately = together;
  ASSERT_TRUE(add_logs(together, create_test_logs(50), {}));
  for (const CatalogLog& log : create_test_logs(50)) ASSERT_TRUE(add_logs(separately, {log}, {}));
  EXPECT_EQ(separately, together);
}

TEST(ReplicaPlacerTest, UsesAsManyRacksAsEachClusterHas) {
  for (size_t node_count = 2; node_count <= 20; ++node_count) {
    for (size_t rack_count = 2; rack_count <= node_count; ++rack_count) {
      Catalog catalog = create_test_catalog(node_count, rack_count);
      ASSERT_TRUE(add_logs(catalog, create_test_logs(20), {}));
      for (const auto& [name, log] : catalog.logs) {
        EXPECT_THAT(std::set(log.replicas.begin(), log.replicas.end()),
                    SizeIs(std::min(node_count, kReplicaCount)));
        EXPECT_EQ(count_log_racks(catalog, log), std::min(rack_count, kReplicaCount));
        EXPECT_NE(catalog.nodes[log.replicas[0]].rack, catalog.nodes[log.replicas[1]].rack);
      }
    }
  }
}

TEST(ReplicaPlacerTest, PutsPrimaryInPrimaryRack) {
  Catalog catalog = create_test_catalog(6, 3);
  ASSERT_TRUE(add_logs(catalog, create_test_logs(10, "r1"), {}));
  EXPECT_THAT(count_roles(catalog, 0), testing::ElementsAre(Pair("n2", 5), Pair("n5", 5)));
  catalog.logs.clear();
  EXPECT_EQ(get_error_code(add_logs(catalog, create_test_logs(1, "r9"), {})), ErrorCode::kInvalidArgument);
}

TEST(ReplicaPlacerTest, AvoidsDrainingNodesAndGivesUnreachableOnesNoRole) {
  Catalog catalog = create_test_catalog(4, 3);
  catalog.nodes["n1"].state = NodeState::kDraining;
  ASSERT_TRUE(add_logs(catalog, create_test_logs(10), {.unreachable_nodes = {"n2"}}));
  EXPECT_THAT(count_roles(catalog, 2), testing::ElementsAre(Pair("n2", 10)));
  EXPECT_FALSE(count_roles(catalog, 0).contains("n1") || count_roles(catalog, 1).contains("n1"));
}

TEST(ReplicaPlacerTest, RefusesLogWhenOneRackIsFull) {
  Catalog catalog = create_test_catalog(5, 3);
  ASSERT_TRUE(add_logs(catalog, create_test_logs(10), {.max_replicas_per_node = 10}));
  EXPECT_EQ(get_error_code(add_logs(catalog, create_test_logs(11), {.max_replicas_per_node = 10})),
            ErrorCode::kNoSpace);
}

TEST(ReplicaPlacerTest, RefusesClusterWithOneRack) {
  Catalog catalog = create_test_catalog(3, 1);
  EXPECT_EQ(get_error_code(add_logs(catalog, create_test_logs(1), {})), ErrorCode::kInvalidArgument);
}

TEST(AddLogsTest, KeepsExistingLogOnlyForEqualSettings) {
  Catalog catalog = create_test_catalog(3, 3);
  ASSERT_TRUE(add_logs(catalog, {{"a", LogId{1}, {kMinLogBudget}}}, {}));
  const Catalog expected = catalog;
  ASSERT_TRUE(add_logs(catalog, {{"a", LogId{2}, {kMinLogBudget}}}, {}));
  EXPECT_EQ(catalog, expected);
  EXPECT_EQ(get_error_code(add_logs(catalog, {{"a", LogId{2}, {kGiB}}}, {})), ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace rwal
