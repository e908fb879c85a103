#include <random>

#include "placement/controller.h"
#include "placement/load_model.h"
#include "placement/role_planner.h"
#include "test_catalog.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Runs the controller once a second against a model of the nodes. Each move takes one second.
class LoadBalancingTest : public testing::Test {
 protected:
  static constexpr double kCommitBytes = 780;

  /// Spreads 350,000 commits per second by Zipf.
  void create_cluster(size_t node_count, size_t log_count = 1000) {
    catalog_ = create_test_catalog(node_count, 3);
    ASSERT_TRUE(add_logs(catalog_, create_test_logs(log_count), {}));
    std::vector<double> ranks(log_count);
    std::iota(ranks.begin(), ranks.end(), 1);
    std::ranges::shuffle(ranks, random_);
    double total_weight = 0;
    for (const double rank : ranks) total_weight += 1 / rank;
    for (const auto& [name, log] : catalog_.logs)
      rates_[name] = 350'000 / total_weight / ranks[log.log_id.value - 1];
    run_for(3s);
  }

  [[nodiscard]] LogLoad get_load(const std::string& log_name) const {
    return {kCommitBytes * rates_.at(log_name), std::min(rates_.at(log_name), 2000.0)};
  }

  std::map<std::string, TrafficReport> create_reports() {
    ClusterLoad load;
    for (const auto& [name, log] : catalog_.logs) load.logs[log.log_id] = get_load(name);
    std::map<std::string, double> work = estimate_node_work(catalog_, load);
    std::map<std::string, TrafficReport> reports;
    for (const auto& [node, entry] : catalog_.nodes) reports[node].time = now_.time_since_epoch();
    for (const auto& [name, log] : catalog_.logs) {
      const double noise = std::uniform_real_distribution(0.9, 1.1)(random_);
      const auto batch_count = static_cast<int64_t>(noise * get_load(name).batches_per_second);
      const bool is_slow = std::max(work[log.replicas[0]], work[log.replicas[1]]) > max_work_ ||
                           log.replicas[0] == slow_node_ || log.replicas[1] == slow_node_;
      TrafficTotals& totals = totals_[name];
      totals.byte_count += static_cast<uint64_t>(noise * get_load(name).bytes_per_second);
      totals.batch_count += static_cast<uint64_t>(batch_count);
      totals.latency_sum += batch_count * (is_slow ? 10ms : 2ms);
      reports[log.replicas[0]].primaries[log.log_id] = totals;
    }
    return reports;
  }

  /// Returns the number of changes of a log's replicas or roles. No log may get an earlier placement again.
  size_t run_for(Duration duration) {
    size_t change_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      const Catalog previous = catalog_;
      model_.record_reports(catalog_, create_reports(), now_);
      // The controller also runs after its own change.
      for (int run = 0; run < 2; ++run) {
        const ClusterLoad& load = model_.compute_load(catalog_, now_);
        plan_roles(catalog_, load, {});
        plan_moves(catalog_, {}, load);
      }
      for (auto& [name, log] : catalog_.logs) {
        if (log.move) finish_move(log, std::string(log.move->target));
        if (log == previous.logs.at(name)) continue;
        ++change_count;
        earlier_placements_[name].insert(previous.logs.at(name).replicas);
        EXPECT_FALSE(earlier_placements_[name].contains(log.replicas)) << name;
      }
    }
    return change_count;
  }

  /// Returns the highest bytes per second of a node, divided by the mean.
  [[nodiscard]] double compute_imbalance(const std::vector<std::string>& excluded_nodes = {}) const {
    std::map<std::string, double> rates;
    for (const auto& [name, log] : catalog_.logs) {
      for (const std::string& node : log.replicas) rates[node] += rates_.at(name);
    }
    for (const std::string& node : excluded_nodes) rates.erase(node);
    double total_rate = 0;
    double max_rate = 0;
    for (const auto& [node, rate] : rates) {
      total_rate += rate;
      max_rate = std::max(max_rate, rate);
    }
    return max_rate * static_cast<double>(rates.size()) / total_rate;
  }

  /// Nodes become slow above this multiple of the highest work that a node has now.
  void limit_work(double factor) {
    ClusterLoad load;
    for (const auto& [name, log] : catalog_.logs) load.logs[log.log_id] = get_load(name);
    max_work_ = 0;
    for (const auto& [node, work] : estimate_node_work(catalog_, load))
      max_work_ = std::max(max_work_, factor * work);
  }

  std::mt19937_64 random_{1};
  Catalog catalog_;
  LoadModel model_;
  TimePoint now_{1000s};
  std::map<std::string, double> rates_;  ///< Commits per second.
  std::map<std::string, TrafficTotals> totals_;
  std::map<std::string, std::set<std::vector<std::string>>> earlier_placements_;
  double max_work_ = std::numeric_limits<double>::infinity();
  std::string slow_node_;
};

TEST_F(LoadBalancingTest, HealthyClusterKeepsItsPairs) {
  create_cluster(12, /*log_count=*/200);
  rates_["log-1"] += 250'000;
  const Catalog original = catalog_;
  EXPECT_EQ(run_for(4min), 0);
  const double imbalance = compute_imbalance();
  EXPECT_GT(run_for(2min), 0);
  EXPECT_LT(compute_imbalance(), imbalance);
  for (const auto& [name, log] : catalog_.logs) {
    EXPECT_EQ(log.replicas[0], original.logs.at(name).replicas[0]);
    EXPECT_EQ(log.replicas[1], original.logs.at(name).replicas[1]);
  }
  EXPECT_EQ(run_for(2min), 0);
}

TEST_F(LoadBalancingTest, NewNodesGetTheirShareOfTraffic) {
  create_cluster(9);
  catalog_.nodes = create_test_catalog(12, 3).nodes;
  EXPECT_LT(run_for(30s), 800);
  EXPECT_LT(compute_imbalance(), 1.15);
  EXPECT_EQ(run_for(30s), 0);
}

TEST_F(LoadBalancingTest, HotLogStaysWhenNodesJoin) {
  create_cluster(9);
  rates_["log-1"] += 250'000;
  run_for(5s);
  const std::vector<std::string> hot_nodes = catalog_.logs["log-1"].replicas;
  catalog_.nodes = create_test_catalog(12, 3).nodes;
  run_for(60s);
  EXPECT_EQ(catalog_.logs["log-1"].replicas, hot_nodes);
  EXPECT_LT(compute_imbalance(hot_nodes), 1.15);
}

TEST_F(LoadBalancingTest, RolesLeaveCongestedNodesAndDoNotReturn) {
  create_cluster(12);
  limit_work(1.05);
  const Catalog original = catalog_;
  rates_["log-1"] += 250'000;
  EXPECT_EQ(run_for(2s), 0);
  EXPECT_THAT(run_for(2s), testing::AllOf(testing::Gt(0), testing::Le(3 * kMaxRoleChangesPerNode)));
  run_for(4s);
  const double max_work = max_work_;
  limit_work(1);
  EXPECT_LE(std::exchange(max_work_, max_work), max_work);
  for (const auto& [name, log] : catalog_.logs)
    EXPECT_TRUE(std::ranges::is_permutation(log.replicas, original.logs.at(name).replicas));
  EXPECT_EQ(catalog_.logs["log-1"], original.logs.at("log-1"));
  EXPECT_EQ(run_for(20s), 0);
  rates_["log-1"] -= 250'000;
  EXPECT_EQ(run_for(20s), 0);
}

TEST_F(LoadBalancingTest, ReplicasFollowIfCongestionLasts) {
  create_cluster(12, /*log_count=*/200);
  limit_work(1.05);
  rates_["log-1"] += 700'000;
  const double imbalance = compute_imbalance();
  run_for(7s);
  EXPECT_EQ(compute_imbalance(), imbalance);
  run_for(30s);
  EXPECT_LT(compute_imbalance(), imbalance);
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(LoadBalancingTest, ShortBurstsMoveNothing) {
  create_cluster(12);
  limit_work(1.05);
  for (int burst = 0; burst < 10; ++burst) {
    rates_["log-1"] += 250'000;
    EXPECT_EQ(run_for(2s), 0);
    rates_["log-1"] -= 250'000;
    EXPECT_EQ(run_for(1s), 0);
  }
}

TEST_F(LoadBalancingTest, SlowNodeWithOrdinaryLoadIsLeftToFailoverPolicy) {
  create_cluster(12);
  for (auto& [name, rate] : rates_) rate = 350;
  run_for(20s);
  slow_node_ = "n5";
  EXPECT_EQ(run_for(20s), 0);
}

}  // namespace
}  // namespace rwal
