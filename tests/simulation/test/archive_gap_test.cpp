#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "archive/format/object_catalog.h"
#include "simulation/recycled_history.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// The store loses an object that follows a gap, while the nodes keep running. The parameter is the seed.
class ArchiveGapTest : public testing::TestWithParam<uint64_t> {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/4 * kMiB);
    scenario.node_options.archive_object_bytes = 16 * kKiB;
    scenario.node_options.archive_interval = 100ms;
    return scenario;
  }

  void start_archive() {
    ASSERT_TRUE(write_archive_marker(store_, {log_id_}));
    world_.has_archive_url = true;
    for (NodeHost& host : cluster_.hosts) host.kill_process(world_.random.draw_duration(1ms, 100ms));
    cluster_.wait_until("archive: nothing is archived", [&] { return get_status().archived_lsn > Lsn{}; });
    world_.log_checker.require_archive();
  }

  void wait_until_trimmed(Lsn lsn) {
    cluster_.wait_until("retention: the log is not trimmed", [&] { return get_status().first_lsn > lsn; });
  }

  /// The periodic checks read the first and the last live object, so the seed also selects others.
  void expect_repair_of_object_after_gap() {
    cluster_.wait_until("archive: the uploads do not catch up", [&] {
      const NodeStatus status = get_status();
      return status.archived_lsn + 50 > status.commit_lsn && !status.is_archive_overridden;
    });
    const NodeStatus status = get_status();
    ASSERT_GT(status.archive.extent.gap_end.lsn, Lsn{});
    std::vector<ObjectName> names;
    cluster_.wait_until("archive: no object awaits its check", [&] {
      const BatchIndex index =
          std::max(world_.log_checker.get_highest_trim_index(), world_.max_checked_index);
      names = list_objects(store_, log_id_, index + 1).value();
      std::erase_if(names, [&](const ObjectName& name) { return !name.starts_after(index); });
      return !names.empty();
    });
    const ObjectName name = names.at(GetParam() % 2 == 0 ? 0 : world_.random.draw_index(names.size()));
    if (world_.random.draw_bool(0.5)) {
      store_.damage_object(name.format_data_key());
    } else {
      ASSERT_TRUE(store_.delete_object(name.format_data_key()));
    }
    wait_until_trimmed(name.last_lsn);
    EXPECT_FALSE(world_.log_checker.is_discarded(name.last_lsn));
    EXPECT_NO_THROW(check_recycled_history(cluster_));
  }

  NodeStatus get_status() { return healthy_.get_status(); }

  HealthyCluster healthy_{GetParam(), create_scenario(), /*commit_interval=*/10ms};
  World& world_ = healthy_.world;
  Cluster& cluster_ = healthy_.cluster;
  SimulatedObjectStore& store_ = world_.object_store;
  LogId log_id_ = world_.scenario.node_options.log_id;
};

TEST_P(ArchiveGapTest, RepairsAnObjectAfterALateStart) {
  wait_until_trimmed(Lsn{1});
  start_archive();
  expect_repair_of_object_after_gap();
}

TEST_P(ArchiveGapTest, RepairsAnObjectAfterAnOverride) {
  start_archive();
  store_.set_outage(15s, /*success_probability=*/0);
  cluster_.operator_client.override_archive_for(15s);
  world_.scheduler.run_for(15s);
  expect_repair_of_object_after_gap();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveGapTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace rwal::simulation
