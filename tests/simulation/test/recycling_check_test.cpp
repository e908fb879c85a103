#include <gmock/gmock.h>

#include "archive/format/object_catalog.h"
#include "client/core/reader_session.h"
#include "simulation/recycled_history.h"
#include "simulation/test/archiving_cluster.h"
#include "simulation/test/scripted_client.h"

namespace rwal::simulation {
namespace {

/// The padding of small flushes takes most of the log, which wraps in about 20 s.
class RecyclingCheckTest : public testing::Test, protected ArchivingCluster {
 protected:
  RecyclingCheckTest() : ArchivingCluster(/*seed=*/1, /*format_version=*/3, /*log_budget=*/8 * kMiB) {
    // The periodic checks read only the first and the last live object.
    const Lsn lsn{get_status().archived_lsn.value / 2};
    object_ = list_objects(store_, world_.scenario.node_options.log_id, lsn).value().at(0);
  }

  void delete_object() { ASSERT_TRUE(store_.delete_object(object_.format_data_key())); }

  void expect_recycled_and_readable() {
    world_.scheduler.run_for(25s);
    ASSERT_GT(get_status().first_lsn, object_.last_lsn);
    EXPECT_NO_THROW(check_recycled_history(cluster_));
  }

  std::set<std::string> list_log_full_actions() {
    std::set<std::string> actions;
    for (const NodeHost& host : cluster_.hosts) {
      for (const Problem& problem : host.get_status().problems) {
        if (problem.kind == "log_full") actions.insert(problem.action);
      }
    }
    return actions;
  }

  /// Runs for `duration`, and returns the actions of the problem `log_full` in its last 5 s. The problem must
  /// be present for most of that time. It is absent for a moment whenever a node has compacted a segment.
  std::set<std::string> observe_full_log(Duration duration) {
    constexpr int kSampleCount = 100;
    world_.scheduler.run_for(duration - 5s);
    std::set<std::string> all_actions;
    int full_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      world_.scheduler.run_for(50ms);
      std::set<std::string> actions = list_log_full_actions();
      full_count += actions.empty() ? 0 : 1;
      all_actions.merge(actions);
    }
    EXPECT_GE(full_count, kSampleCount * 3 / 4);
    return all_actions;
  }

  ObjectName object_;
};

TEST_F(RecyclingCheckTest, UploadsALostObjectAgain) {
  delete_object();
  expect_recycled_and_readable();
  EXPECT_EQ(writer_.get_unconfirmed_count(), 0);
}

TEST_F(RecyclingCheckTest, UploadsAnObjectWithADamagedBodyAgain) {
  store_.get_objects().at(object_.format_data_key()).back() ^= 1;
  expect_recycled_and_readable();
}

TEST_F(RecyclingCheckTest, RecyclesNothingDuringAnOutage) {
  delete_object();
  store_.set_outage(25s, /*success_probability=*/0);
  world_.scheduler.run_for(25s);
  EXPECT_EQ(get_status().first_lsn, Lsn{1});
  expect_recycled_and_readable();
}

TEST_F(RecyclingCheckTest, OverrideRecyclesNoUncheckedCommitThatNoConsumerHasPassed) {
  cluster_.consumer.hold_checkpoint(60s);
  const Lsn commit_lsn = get_status().commit_lsn;
  world_.scheduler.run_for(4s);
  cluster_.operator_client.override_archive_for(60s);
  store_.set_outage(30s, /*success_probability=*/0);
  world_.scheduler.run_for(30s);
  ASSERT_TRUE(get_status().is_archive_overridden);
  EXPECT_LE(get_status().first_lsn, commit_lsn + 1);
}

TEST_F(RecyclingCheckTest, FindsTheFirstCommitAfterAGapByItsTime) {
  cluster_.operator_client.override_archive_for(120s);
  store_.set_outage(40s, /*success_probability=*/0);
  const TimePoint deadline = world_.get_time() + 40s;
  while (get_status().first_lsn <= get_status().archived_lsn + 1 && world_.get_time() < deadline)
    world_.scheduler.run_for(10ms);
  // The trim that another node requests can follow at once, and discard the commit that is searched.
  world_.scheduler.run_for(100ms);
  const NodeStatus status = get_status();
  ASSERT_GT(status.first_lsn, status.archived_lsn + 1);
  ScriptedClient client(world_, "time");
  const auto find_first_lsn = [&](Lsn lsn) {
    const UtcTime time(world_.time_checker.get_commit_times().at(lsn.value - 1));
    ReaderSession reader(client.get_core(), ReaderOptions{.from_time = time});
    while (!reader.has_result()) world_.scheduler.run_for(1ms);
    const Result<std::vector<Batch>> batches = reader.take_batches();
    return batches ? batches->front().get_header().first_lsn : Lsn{};
  };
  EXPECT_EQ(find_first_lsn(status.first_lsn), status.first_lsn);
  EXPECT_EQ(find_first_lsn(status.first_lsn - 1), Lsn{});

  world_.scheduler.run_for(deadline + 30s - world_.get_time());
  const Lsn gap_lsn = get_status().archive.extent.gap_end.lsn;
  ASSERT_GT(get_status().first_lsn, gap_lsn + 1);
  EXPECT_EQ(find_first_lsn(gap_lsn + 1), gap_lsn + 1);
  EXPECT_EQ(find_first_lsn(gap_lsn), Lsn{});
}

TEST_F(RecyclingCheckTest, RecyclesNothingWhileTheStoreIsEmpty) {
  store_.get_objects().clear();
  world_.scheduler.run_for(25s);
  EXPECT_EQ(get_status().first_lsn, Lsn{1});
  ASSERT_TRUE(write_archive_marker(store_, {world_.scenario.node_options.log_id}));
  expect_recycled_and_readable();
}

TEST_F(RecyclingCheckTest, ChecksBeforeTheTrimOfAReseed) {
  world_.scheduler.run_for(25s);
  object_ = list_objects(store_, object_.log_id, get_status().archived_lsn - 300).value().at(0);
  delete_object();
  NodeHost& spare = *std::ranges::find(cluster_.hosts, Role::kSpare,
                                       [](const NodeHost& host) { return host.get_status().role; });
  spare.cut_power(100ms);
  spare.get_disk().erase_files();
  world_.scheduler.run_for(4s);
  EXPECT_EQ(spare.get_status().reseed_count, 1);
  expect_recycled_and_readable();
}

TEST_F(RecyclingCheckTest, RefusesCommitsWithLogFullWhileAllChecksHang) {
  store_.drops_job = [](size_t, const ArchiveJob& job) {
    return std::holds_alternative<RecyclingCheckJob>(job);
  };
  EXPECT_THAT(observe_full_log(25s), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(get_status().first_lsn, Lsn{1});
}

TEST_F(RecyclingCheckTest, DoesNotAdviseWaitingInAnOutageOfTheChecks) {
  store_.drops_job = [](size_t, const ArchiveJob& job) {
    return std::holds_alternative<RecyclingCheckJob>(job);
  };
  EXPECT_THAT(observe_full_log(25s), testing::ElementsAre(testing::StartsWith("restore access")));
}

TEST_F(RecyclingCheckTest, DoesNotAdviseWaitingInAnOutageOfTheStore) {
  world_.scheduler.run_for(25s);
  store_.set_outage(30s, /*success_probability=*/0);
  world_.scheduler.run_for(25s);
  EXPECT_THAT(list_log_full_actions(), testing::ElementsAre(testing::StartsWith("restore access")));
}

TEST_F(RecyclingCheckTest, ReplacesACheckerWhoseDownloadsHang) {
  store_.drops_job = [checker = std::optional<size_t>()](size_t host_index, const ArchiveJob& job) mutable {
    return std::holds_alternative<RecyclingCheckJob>(job) &&
           (checker = checker.value_or(host_index)) == host_index;
  };
  expect_recycled_and_readable();
  EXPECT_EQ(writer_.get_unconfirmed_count(), 0);
}

class SlowArchiveLinkTest : public RecyclingCheckTest, public testing::WithParamInterface<size_t> {};

TEST_P(SlowArchiveLinkTest, RefusesNoCommitIfOneNodeHasASlowLinkToTheStore) {
  world_.scheduler.run_for(15s);
  store_.host_bandwidths[GetParam()] = measure_required_bandwidth() / 10;
  world_.scheduler.run_for(30s);
  EXPECT_EQ(writer_.get_unconfirmed_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Hosts, SlowArchiveLinkTest, testing::Range<size_t>(0, 3));

}  // namespace
}  // namespace rwal::simulation
