#include "simulation/test/many_log_fixture.h"

namespace rwal::simulation {
namespace {

/// Each node has 24 replicas, and as few control ticks as one with hundreds.
class ProgressTickTest : public ManyLogFixture {
 protected:
  explicit ProgressTickTest(bool has_archive = false)
      : ManyLogFixture(create_progress_scenario(has_archive)) {
    world_.scheduler.run_for(5s);
  }

  static Scenario create_progress_scenario(bool has_archive) {
    Scenario scenario = create_scenario();
    scenario.has_archive = has_archive;
    if (has_archive) scenario.node_options.archive_interval = 5s;
    scenario.node_options.replicas_per_progress_tick = 1;
    return scenario;
  }

  /// Returns the share of control ticks among the ticks of the next `duration`.
  double measure_control_share(Duration duration) {
    uint64_t& control_count = world_.counters["catalog_log.control_tick"] = 0;
    uint64_t& progress_count = world_.counters["catalog_log.progress_tick"] = 0;
    world_.scheduler.run_for(duration);
    return static_cast<double>(control_count) / static_cast<double>(control_count + progress_count);
  }

  bool can_all_fail_over() {
    return std::ranges::all_of(logs_, [&](const SimulatedLog* log) {
      return std::ranges::any_of(cluster_->hosts, [&](const NodeHost& host) {
        const NodeStatus status = host.get_status(*log);
        return status.role == Role::kPrimary && status.can_fail_over;
      });
    });
  }
};

TEST_F(ProgressTickTest, SteadyReplicasOfEveryRoleStaySynchronizedWithFewControlTicks) {
  // A third of the replicas are primaries.
  EXPECT_LT(measure_control_share(8s), 0.2);
  for (int count = 0; count < 20; ++count) {
    world_.scheduler.run_for(230ms);
    ASSERT_TRUE(can_all_fail_over());
  }
  EXPECT_EQ(get_change_count(), 0);
}

TEST_F(ProgressTickTest, PrimariesLeaveASlowDisk) {
  NodeHost& host = get_first_host();
  host.get_disk().set_flush_latency(6ms);
  world_.scheduler.run_for(15s);
  EXPECT_EQ(count_roles(host), 0);
}

TEST_F(ProgressTickTest, ResumeAfterAFailover) {
  get_first_host().kill_process(2s);
  EXPECT_LT(measure_max_latency(2s), 150ms);
  cluster_->wait_until("a log cannot fail over", [&] { return can_all_fail_over(); });
  cluster_->wait_until(
      "control ticks continue", [&] { return measure_control_share(4s) < 0.2; }, 60s);
}

class ArchivedProgressTickTest : public ProgressTickTest {
 protected:
  ArchivedProgressTickTest() : ProgressTickTest(/*has_archive=*/true) {}
};

TEST_F(ArchivedProgressTickTest, UploadsKeepTheirIntervalWithFewControlTicks) {
  for (int count = 0; count < 3; ++count) {
    std::vector<Lsn> commit_lsns;
    commit_lsns.reserve(logs_.size());
    const auto get_status = [this](const SimulatedLog* log) {
      const auto host = std::ranges::find(cluster_->hosts, Role::kPrimary,
                                          [&](const NodeHost& other) { return other.get_status(*log).role; });
      return host->get_status(*log);
    };
    for (const SimulatedLog* log : logs_) commit_lsns.push_back(get_status(log).commit_lsn);
    EXPECT_LT(measure_control_share(7s), 0.4);
    for (size_t index = 0; index < logs_.size(); ++index)
      EXPECT_GE(get_status(logs_[index]).archive.head.position.lsn, commit_lsns[index]);
  }
}

}  // namespace
}  // namespace rwal::simulation
