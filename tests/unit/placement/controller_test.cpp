#include "placement/controller.h"

#include "test_catalog.h"

namespace rwal {
namespace {

class ControllerTest : public testing::Test {
 protected:
  void create_logs(size_t node_count, size_t log_count, size_t rack_count = 3) {
    catalog_ = create_test_catalog(node_count, rack_count);
    ASSERT_TRUE(add_logs(catalog_, create_test_logs(log_count), {}));
  }

  void lose_node(const std::string& node) {
    input_.limits.unreachable_nodes.insert(node);
    input_.lost_nodes.insert(node);
  }

  std::vector<ReplicaMove> plan() {
    plan_moves(catalog_, input_);
    std::vector<ReplicaMove> moves;
    for (const auto& [name, log] : catalog_.logs) {
      if (log.move) moves.push_back(*log.move);
    }
    return moves;
  }

  void finish_moves() {
    for (auto& [name, log] : catalog_.logs) {
      const size_t rack_count = count_log_racks(catalog_, log);
      if (log.move) finish_move(log, std::string(log.move->target));
      EXPECT_GE(count_log_racks(catalog_, log), std::min(rack_count, kReplicaCount));
    }
  }

  /// Returns the number of moves.
  size_t converge() {
    size_t move_count = 0;
    for (std::vector<ReplicaMove> moves; !(moves = plan()).empty() && move_count < 10'000; finish_moves()) {
      move_count += moves.size();
      for (const ReplicaMove& move : moves)
        EXPECT_LE(std::ranges::count(moves, move.target, &ReplicaMove::target), kMaxMovesPerTarget);
    }
    return move_count;
  }

  [[nodiscard]] size_t count_replicas(const std::string& node) const {
    return std::ranges::count_if(catalog_.logs,
                                 [&](const auto& log) { return log.second.has_replica(node); });
  }

  Catalog catalog_;
  ControllerInput input_;
};

TEST_F(ControllerTest, MovesNothingInNewCluster) {
  for (const size_t node_count : {3, 4, 6, 9, 12}) {
    create_logs(node_count, 200);
    EXPECT_EQ(converge(), 0) << node_count;
  }
}

TEST_F(ControllerTest, ReplacesNodeOnlyOnceItIsLost) {
  create_logs(12, 1000);
  input_.limits.unreachable_nodes = {"n1"};
  EXPECT_EQ(converge(), 0);
  lose_node("n1");
  EXPECT_EQ(converge(), 250);
  EXPECT_EQ(count_replicas("n1"), 0);
  for (const char* node : {"n4", "n7", "n10"}) EXPECT_NEAR(count_replicas(node), 333, 1);
}

TEST_F(ControllerTest, CancelsReplacementsWhenNodeReturns) {
  create_logs(6, 100);
  const Catalog expected = catalog_;
  lose_node("n1");
  ASSERT_FALSE(plan().empty());
  input_ = {};
  EXPECT_TRUE(plan().empty());
  EXPECT_EQ(catalog_, expected);
}

TEST_F(ControllerTest, KeepsReplicasOfLostRack) {
  create_logs(6, 20);
  lose_node("n1");
  lose_node("n4");
  EXPECT_EQ(converge(), 0);
}

TEST_F(ControllerTest, SelectsAnotherTargetWhenOneIsUnreachable) {
  create_logs(9, 30);
  ASSERT_TRUE(set_node_state(catalog_, "n1", NodeState::kDraining, {}));
  ASSERT_GT(std::ranges::count(plan(), "n4", &ReplicaMove::target), 0);
  input_.limits.unreachable_nodes = {"n4"};
  EXPECT_EQ(std::ranges::count(plan(), "n4", &ReplicaMove::target), 0);
  converge();
  EXPECT_EQ(count_replicas("n1"), 0);
}

TEST_F(ControllerTest, GivesNewNodesTheirShareWithFewMoves) {
  create_logs(9, 1000);
  catalog_.nodes = create_test_catalog(12, 3).nodes;
  EXPECT_LE(converge(), 750);
  for (const auto& [node, entry] : catalog_.nodes) {
    EXPECT_NEAR(count_replicas(node), 250, 25) << node;
    EXPECT_NEAR(
        std::ranges::count_if(catalog_.logs,
                              [&, &name = node](const auto& log) { return log.second.replicas[0] == name; }),
        83, 25)
        << node;
  }
}

TEST_F(ControllerTest, RestoresRedundancyBeforeDrainingAndBalancing) {
  create_logs(9, 300);
  ASSERT_TRUE(add_node(catalog_, "n10", "r0", "host:10"));
  ASSERT_TRUE(add_node(catalog_, "n11", "r1", "host:11"));
  ASSERT_TRUE(set_node_state(catalog_, "n1", NodeState::kDraining, {}));
  lose_node("n4");
  EXPECT_THAT(plan(), testing::AllOf(testing::SizeIs(kMaxMovesPerTarget),
                                     testing::Each(ReplicaMove{"n4", "n10", MoveReason::kReplacement})));
  converge();
  EXPECT_EQ(count_replicas("n1") + count_replicas("n4"), 0);
  EXPECT_NEAR(count_replicas("n10"), 150, 10);
}

TEST_F(ControllerTest, EmptyNodeTakesNoMoreThanItsShareDuringDrainAndLoss) {
  create_logs(10, 600);
  ASSERT_TRUE(add_node(catalog_, "n11", "r0", "host:11"));
  ASSERT_TRUE(set_node_state(catalog_, "n4", NodeState::kDraining, {}));
  plan();
  finish_moves();
  lose_node("n7");
  EXPECT_THAT(plan(), testing::Each(ReplicaMove{"n7", "n11", MoveReason::kReplacement}));
  converge();
  for (const char* node : {"n1", "n10", "n11"}) EXPECT_NEAR(count_replicas(node), 200, 1) << node;
}

TEST_F(ControllerTest, LightLogsMoveBesideFewHeavyOnes) {
  create_logs(4, 100);
  ClusterLoad load;
  for (uint64_t number = 1; number <= 20; ++number) load.logs[LogId{number}].bytes_per_second = 5e6;
  ASSERT_TRUE(set_node_state(catalog_, "n1", NodeState::kDraining, {}));
  plan_moves(catalog_, input_, load);
  std::map<bool, size_t> move_counts;
  for (const auto& [name, log] : catalog_.logs)
    move_counts[load.logs.contains(log.log_id)] += log.move ? 1 : 0;
  EXPECT_EQ(move_counts[true], kMaxHeavyMovesPerTarget);
  EXPECT_EQ(move_counts[false], kMaxMovesPerTarget - kMaxHeavyMovesPerTarget);
}

TEST_F(ControllerTest, TargetsHaveSpaceForTheirLogs) {
  create_logs(9, 30);
  ClusterLoad load{.store_budgets = {{"n4", 1150}, {"n7", 1700}}};
  for (const auto& [name, log] : catalog_.logs) load.held_bytes[log.log_id] = 100;
  lose_node("n1");
  plan_moves(catalog_, input_, load);
  // Each has 10 replicas at first, and keeps a quarter of its last one free.
  EXPECT_EQ(count_replicas("n4"), 11);
  EXPECT_EQ(count_replicas("n7"), 16);
}

TEST_F(ControllerTest, BalancingLeavesQuarterOfTargetFree) {
  create_logs(3, 30);
  ASSERT_TRUE(add_node(catalog_, "n4", "r0", "host:4"));
  ClusterLoad load{.store_budgets = {{"n4", 1000}}};
  for (const auto& [name, log] : catalog_.logs) load.held_bytes[log.log_id] = 100;
  plan_moves(catalog_, input_, load);
  EXPECT_EQ(count_replicas("n4"), 7);
}

TEST_F(ControllerTest, RefusesDrainOfLogThatFitsNoSingleNode) {
  create_logs(3, 1);
  ASSERT_TRUE(add_node(catalog_, "n4", "r0", "host:4"));
  ASSERT_TRUE(add_node(catalog_, "n7", "r0", "host:7"));
  ClusterLoad load{.held_bytes = {{LogId{1}, 1000}}, .store_budgets = {{"n4", 900}, {"n7", 900}}};
  Catalog refused = catalog_;
  EXPECT_EQ(get_error_code(set_node_state(refused, "n1", NodeState::kDraining, {}, load)),
            ErrorCode::kNoSpace);
  load.store_budgets["n7"] = 1250;
  EXPECT_TRUE(set_node_state(catalog_, "n1", NodeState::kDraining, {}, load));
}

TEST_F(ControllerTest, ListsAddedChangedAndRemovedLogs) {
  create_logs(3, 8);
  Catalog changed = catalog_;
  EXPECT_THAT(list_changed_logs(catalog_, changed), testing::IsEmpty());
  for (const char* log_name : {"log-1", "log-4", "log-8"}) changed.logs.erase(log_name);
  changed.logs["log-3"].replicas.pop_back();
  changed.logs["log-55"].log_name = "log-55";
  const auto has_all_changes = testing::ElementsAre("log-1", "log-3", "log-4", "log-55", "log-8");
  EXPECT_THAT(list_changed_logs(catalog_, changed), has_all_changes);
  EXPECT_THAT(list_changed_logs(changed, catalog_), has_all_changes);
}

TEST_F(ControllerTest, UnavailableLogsDoNotHoldUpOthers) {
  create_logs(6, 200);
  lose_node("n1");
  lose_node("n2");
  plan();
  const auto is_available_and_moving = [](const auto& entry) {
    return entry.second.move && !(entry.second.has_replica("n1") && entry.second.has_replica("n2"));
  };
  EXPECT_EQ(std::ranges::count_if(catalog_.logs, is_available_and_moving), 2 * kMaxMovesPerTarget);
}

TEST_F(ControllerTest, UsesRackThatIsAddedLater) {
  for (const size_t node_count : {2, 4}) {
    create_logs(node_count, 20, /*rack_count=*/2);
    ASSERT_TRUE(add_node(catalog_, "n9", "r2", "host:9"));
    converge();
    for (const auto& [name, log] : catalog_.logs) EXPECT_EQ(count_log_racks(catalog_, log), 3);
  }
}

TEST_F(ControllerTest, MovesPrimaryToItsRack) {
  create_logs(4, 1, /*rack_count=*/4);
  for (const char* rack : {"r3", "r2"}) {
    ASSERT_TRUE(set_log_settings(catalog_, "log-1", {}, rack));
    converge();
    EXPECT_EQ(catalog_.nodes[catalog_.logs["log-1"].replicas[0]].rack, rack);
  }
}

TEST_F(ControllerTest, RefusesDrainThatCannotFinish) {
  create_logs(4, 10);
  EXPECT_EQ(get_error_code(set_node_state(catalog_, "n2", NodeState::kDraining, {})), ErrorCode::kNoSpace);
  create_logs(4, 10);
  EXPECT_EQ(
      get_error_code(set_node_state(catalog_, "n1", NodeState::kDraining, {.max_replicas_per_node = 9})),
      ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(remove_node(catalog_, "n1")), ErrorCode::kInvalidArgument);
}

TEST_F(ControllerTest, ConvergesForUnevenRacks) {
  for (size_t node_count = 4; node_count <= 14; ++node_count) {
    for (size_t rack_count = 2; rack_count <= 5; ++rack_count) {
      create_logs(node_count - 1, 60, rack_count);
      catalog_.nodes = create_test_catalog(node_count, rack_count).nodes;
      EXPECT_LE(converge(), 70) << node_count << " " << rack_count;
    }
  }
}

}  // namespace
}  // namespace rwal
