#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// A cluster with an archive under a steady load of about 50 kB/s. Each commit occupies a block of the log.
class ArchivingCluster {
 protected:
  /// The primary replaces a node after three intervals without progress.
  static constexpr Duration kArchiveInterval = 100ms;

  ArchivingCluster(uint64_t seed, uint32_t format_version, uint64_t log_budget = 32 * kMiB,
                   uint64_t object_bytes = 64 * kKiB)
      : world_(
            seed,
            [this](std::string_view line) {
              replacement_count_ += line.find("archived nothing") != std::string_view::npos ? 1 : 0;
            },
            create_scenario(log_budget, object_bytes)) {
    const LogId log_id = world_.scenario.node_options.log_id;
    world_.etcd.overwrite_record({.log_id = log_id, .initial_format_version = format_version});
    EXPECT_TRUE(write_archive_marker(store_, {log_id}));
    observe_swaps(world_);
    world_.scheduler.run_for(3s);
  }

  static Scenario create_scenario(uint64_t log_budget, uint64_t object_bytes) {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, log_budget);
    scenario.has_archive = true;
    scenario.node_options.archive_object_bytes = object_bytes;
    scenario.node_options.archive_interval = kArchiveInterval;
    return scenario;
  }

  NodeStatus get_status() { return cluster_.hosts.front().get_status(); }

  uint64_t measure_required_bandwidth() {
    const uint64_t initial_bytes = store_.get_transferred_bytes();
    world_.scheduler.run_for(4s);
    return (store_.get_transferred_bytes() - initial_bytes) / 4;
  }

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
  World world_;
  Cluster cluster_{world_};
  SteadyWriter writer_{world_, 10ms, 500};
  SimulatedObjectStore& store_ = world_.object_store;
};

/// The parameter is the seed, which selects the format version, the store's bandwidth and its outages.
class ArchiveCatchUpTest : public testing::TestWithParam<uint64_t>, protected ArchivingCluster {
 protected:
  ArchiveCatchUpTest() : ArchivingCluster(GetParam(), 2 + GetParam() % 2) {}

  void expect_catch_up_after_outages();
};

void ArchiveCatchUpTest::expect_catch_up_after_outages() {
  const uint64_t spare_percent = world_.random.draw_magnitude(10, 1000);
  store_.set_bandwidth(measure_required_bandwidth() * (100 + spare_percent) / 100);
  for (size_t count = 0; count < 3; ++count) {
    const Duration outage = world_.random.draw_duration(200ms, 15s);
    store_.set_outage(outage, /*success_probability=*/world_.random.draw_element({0.0, 0.5}));
    world_.scheduler.run_for(outage);
    // The spare bandwidth carries the backlog, which also grows during the last backoff and call.
    const Duration backlog = outage + 5s;
    ASSERT_TRUE(wait_for_catch_up(backlog * 100 / spare_percent + 10s))
        << "outage_seconds=" << to_seconds(outage) << " spare_percent=" << spare_percent;
  }
  EXPECT_EQ(writer_.get_unconfirmed_count(), 0);
}

TEST_P(ArchiveCatchUpTest, CatchesUpAfterEachOutageIfTheStoreIsFasterThanTheLog) {
  expect_catch_up_after_outages();
}

TEST_P(ArchiveCatchUpTest, CatchesUpOnSaturatedCores) {
  store_.core_wait_time = 1s;
  expect_catch_up_after_outages();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveCatchUpTest, testing::Range<uint64_t>(1, 13));

class ArchiveOfSmallLogTest : public testing::Test, protected ArchivingCluster {
 protected:
  ArchiveOfSmallLogTest() : ArchivingCluster(/*seed=*/1, /*format_version=*/3, /*log_budget=*/4 * kMiB) {}
};

TEST_F(ArchiveOfSmallLogTest, CatchesUpAfterAnOutageThatHasFilledTheLog) {
  store_.set_bandwidth(2 * measure_required_bandwidth());
  store_.set_outage(20s, /*success_probability=*/0);
  world_.scheduler.run_for(20s);
  EXPECT_GT(writer_.get_unconfirmed_count(), 0);
  ASSERT_TRUE(wait_for_catch_up(40s));
  const uint64_t unconfirmed_count = writer_.get_unconfirmed_count();
  world_.scheduler.run_for(4s);
  EXPECT_EQ(writer_.get_unconfirmed_count(), unconfirmed_count);
}

class ArchivePacingTest : public testing::Test, protected ArchivingCluster {
 protected:
  /// The log grows by one object within the longest delay.
  ArchivePacingTest()
      : ArchivingCluster(/*seed=*/1, /*format_version=*/3, /*log_budget=*/16 * kMiB,
                         /*object_bytes=*/16 * kKiB) {}

  /// Returns the archive's rate after `outage`, as a multiple of the offered load.
  double measure_catch_up_ratio(Duration outage) {
    store_.set_outage(outage, /*success_probability=*/0);
    world_.scheduler.run_for(outage);
    const Lsn outage_lsn = get_archived_lsn();
    for (size_t count = 0; count < 100 && get_archived_lsn() == outage_lsn; ++count)
      world_.scheduler.run_for(50ms);
    const Lsn start_lsn = get_archived_lsn();
    world_.scheduler.run_for(4s);
    return static_cast<double>(get_archived_lsn() - start_lsn) * to_seconds(10ms) / 4;
  }

 private:
  Lsn get_archived_lsn() { return get_status().archive.head.position.lsn; }
};

TEST_F(ArchivePacingTest, DoesNotDelayACatchUpOnIdleCores) { EXPECT_GT(measure_catch_up_ratio(8s), 2); }

TEST_F(ArchivePacingTest, CatchesUpAThirdFasterThanTheLogOnSaturatedCores) {
  store_.core_wait_time = 1s;
  EXPECT_NEAR(measure_catch_up_ratio(8s), 4.0 / 3, 0.15);
}

TEST_F(ArchivePacingTest, DoesNotDelayACatchUpOfANearlyFullLog) {
  store_.core_wait_time = 1s;
  world_.scheduler.run_for(10s);
  EXPECT_GT(measure_catch_up_ratio(35s), 2);
}

/// The parameter is the log's format version.
class ArchiveProgressTest : public testing::TestWithParam<uint32_t>, protected ArchivingCluster {
 protected:
  ArchiveProgressTest() : ArchivingCluster(/*seed=*/1, GetParam()) {}
};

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
