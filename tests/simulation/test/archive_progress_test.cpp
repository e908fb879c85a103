#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// The parameter is the log's format version.
class ArchiveProgressTest : public testing::TestWithParam<uint32_t> {
 protected:
  /// The primary replaces a node after three intervals without progress.
  static constexpr Duration kArchiveInterval = 100ms;

  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/32 * kMiB);
    scenario.has_archive = true;
    scenario.node_options.archive_object_bytes = 64 * kKiB;
    scenario.node_options.archive_interval = kArchiveInterval;
    return scenario;
  }

  void SetUp() override {
    world_.etcd.overwrite_record(
        {.log_id = world_.scenario.node_options.log_id, .initial_format_version = GetParam()});
    ASSERT_TRUE(write_archive_marker(store_, {world_.scenario.node_options.log_id}));
    observe_swaps(world_);
    world_.scheduler.run_for(3s);
  }

  NodeStatus get_status() { return cluster_.hosts.front().get_status(); }

  /// Returns true if the archive gets within 2 s of the log before `timeout`.
  bool wait_for_catch_up(Duration timeout) {
    for (const TimePoint deadline = world_.get_time() + timeout; world_.get_time() < deadline;) {
      const Lsn commit_lsn = get_status().commit_lsn;
      world_.scheduler.run_for(2s);
      if (get_status().archive.head.position.lsn >= commit_lsn) return true;
    }
    return false;
  }

  size_t replacement_count_ = 0;
  World world_{1,
               [this](std::string_view line) {
                 replacement_count_ += line.find("archived nothing") != std::string_view::npos ? 1 : 0;
               },
               create_scenario()};
  Cluster cluster_{world_};
  SteadyWriter writer_{world_, 10ms, 500};
  SimulatedObjectStore& store_ = world_.object_store;
};

TEST_P(ArchiveProgressTest, CatchesUpAfterEachOutageWithAQuarterOfSpareBandwidth) {
  const uint64_t initial_bytes = store_.get_transferred_bytes();
  world_.scheduler.run_for(4s);
  const uint64_t required_bandwidth = (store_.get_transferred_bytes() - initial_bytes) / 4;
  store_.set_bandwidth(required_bandwidth + required_bandwidth / 4);
  for (const Duration outage : {1s, 4s, 15s}) {
    store_.set_outage(outage, /*success_probability=*/0);
    world_.scheduler.run_for(outage);
    EXPECT_TRUE(wait_for_catch_up(4 * outage + 20s)) << "outage_seconds=" << to_seconds(outage);
  }
  EXPECT_EQ(writer_.get_unconfirmed_count(), 0);
}

TEST_P(ArchiveProgressTest, ReplacesNoNodeWhileTransfersAreSlowerThanTheTimeout) {
  store_.set_bandwidth(5 * kKiB);
  EXPECT_FALSE(wait_for_catch_up(2s) && wait_for_catch_up(2s) && wait_for_catch_up(2s));
  const Lsn archived_lsn = get_status().archive.head.position.lsn;
  world_.scheduler.run_for(20s);
  EXPECT_GT(get_status().archive.head.position.lsn, archived_lsn);
  EXPECT_EQ(replacement_count_, 0);
}

TEST_P(ArchiveProgressTest, ReplacesAnUploaderWhoseTransfersHang) {
  store_.drops_job = [uploader = std::optional<size_t>()](size_t host_index, const ArchiveJob& job) mutable {
    return std::holds_alternative<PutJob>(job) && (uploader = uploader.value_or(host_index)) == host_index;
  };
  EXPECT_TRUE(wait_for_catch_up(2s));
  EXPECT_GT(replacement_count_, 0);
}

TEST_P(ArchiveProgressTest, ReplacesAVerifierWhoseTransfersHang) {
  store_.drops_job = [verifier = std::optional<size_t>()](size_t host_index, const ArchiveJob& job) mutable {
    return std::holds_alternative<VerificationJob>(job) &&
           (verifier = verifier.value_or(host_index)) == host_index;
  };
  EXPECT_TRUE(wait_for_catch_up(2s));
  EXPECT_GT(replacement_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Formats, ArchiveProgressTest, testing::Values(2, 3));

}  // namespace
}  // namespace rwal::simulation
