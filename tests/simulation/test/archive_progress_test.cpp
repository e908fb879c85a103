#include <gtest/gtest.h>

#include "simulation/test/archiving_cluster.h"

namespace rwal::simulation {
namespace {

/// The parameter is the seed, which selects the format version, the store's bandwidth and its outages.
class ArchiveCatchUpTest : public testing::TestWithParam<uint64_t>, protected ArchivingCluster {
 protected:
  ArchiveCatchUpTest() : ArchivingCluster(GetParam(), 2 + GetParam() % 2) {}

  void expect_catch_up_after_outages();
};

void ArchiveCatchUpTest::expect_catch_up_after_outages() {
  const uint64_t spare_percent = world_.random.draw_magnitude(10, 1000);
  store_.set_bandwidth(measure_required_bandwidth() * (100 + spare_percent) / 100);
  for (size_t count = 0; count < 2; ++count) {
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
  explicit ArchivePacingTest(uint64_t log_budget = 16 * kMiB)
      : ArchivingCluster(/*seed=*/1, /*format_version=*/3, log_budget, /*object_bytes=*/16 * kKiB) {}

  /// Returns the archive's rate after `outage`, as a multiple of the offered load.
  double measure_catch_up_ratio(Duration outage) {
    store_.set_outage(outage, /*success_probability=*/0);
    world_.scheduler.run_for(outage);
    const Lsn outage_lsn = get_archived_lsn();
    for (size_t count = 0; count < 100 && get_archived_lsn() == outage_lsn; ++count)
      world_.scheduler.run_for(50ms);
    return measure_archive_ratio();
  }

  double measure_archive_ratio() {
    const Lsn start_lsn = get_archived_lsn();
    world_.scheduler.run_for(4s);
    return static_cast<double>(get_archived_lsn() - start_lsn) * to_seconds(10ms) / 4;
  }

  Lsn get_archived_lsn() { return get_status().archive.head.position.lsn; }
};

TEST_F(ArchivePacingTest, DoesNotDelayACatchUpOnIdleCores) { EXPECT_GT(measure_catch_up_ratio(8s), 2); }

/// The backlog of an outage of 8 s stays below a third of this log, above which no upload is delayed.
class LargeLogPacingTest : public ArchivePacingTest {
 protected:
  LargeLogPacingTest() : ArchivePacingTest(/*log_budget=*/32 * kMiB) {}
};

TEST_F(LargeLogPacingTest, CatchesUpAThirdFasterThanTheLogOnSaturatedCores) {
  store_.core_wait_time = 1s;
  store_.set_outage(8s, /*success_probability=*/0);
  world_.scheduler.run_for(8s);
  const Lsn outage_lsn = get_archived_lsn();
  const Lsn commit_lsn = get_status().commit_lsn;
  // The nodes notice the end of the outage one by one, and each can become the uploader meanwhile.
  cluster_.wait_until("archive: a node still fails", [&] {
    return std::ranges::none_of(cluster_.hosts, [](const NodeHost& host) {
      return std::ranges::count(host.get_status().problems, "archive_failing", &Problem::kind) > 0;
    });
  });
  world_.scheduler.run_for(4s);
  // An object has 25 commits. Each node prepares two without a delay, and two can precede the outage.
  EXPECT_LE(get_archived_lsn() - outage_lsn, (get_status().commit_lsn - commit_lsn) * 4 / 3 + 8 * 25);
  for (size_t count = 0; count < 3; ++count) EXPECT_NEAR(measure_archive_ratio(), 4.0 / 3, 0.15);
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
