#include "recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include <utility>

#include "archive/format/archive_marker.h"
#include "archive/format/fork_mark.h"
#include "archive/format/object_catalog.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/log_recovery.h"
#include "recovery/operations/restored_removals.h"
#include "support/archive_batches.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

using testing::HasSubstr;

constexpr LogId kOriginalLogId{7};

/// The node has lsns 1 to 4 in batches 2 to 5 of epoch 1, and knows that lsn 1 is committed.
class RecoveryPlanTest : public testing::Test {
 protected:
  void SetUp() override {
    while (batches_.size() < 5)
      batches_.push_back(create_batch(batches_.back().get_end(), "record", BatchIndex{2}));
    for (const Batch& batch : batches_)
      ASSERT_TRUE(execute_offline_command(files_, kOriginalLogId, kMiB, AppendBatch{batch}));
  }

  /// The active epoch starts after lsn 2, unless it is epoch 1.
  static EpochRecord create_record(uint64_t epoch, std::vector<EpochBoundary> boundaries = {}) {
    return {.log_id = kOriginalLogId,
            .reserved_epoch = Epoch{epoch},
            .active = ActiveEpoch{Epoch{epoch}, BatchIndex{epoch == 1 ? 1U : 4U}},
            .boundaries = std::move(boundaries)};
  }

  void expect_plan(const RecoveryOptions& options, uint64_t expected_lsn, const std::string& expected_text) {
    const RecoveryPlan plan =
        plan_recovery(DirectoryReplica(files_), read_stored_log(files_).value(), options).value();
    EXPECT_EQ(plan.state.end.lsn.value, expected_lsn);
    EXPECT_THAT(plan.report, HasSubstr(expected_text));
  }

  std::vector<Batch> batches_ = create_sample_log();
  MemoryFileSystem files_{1};
};

TEST_F(RecoveryPlanTest, RecordAloneDoesNotVerifyTailOfItsActiveEpoch) {
  EXPECT_TRUE(plan_recovery(DirectoryReplica(files_), read_stored_log(files_).value(), {create_record(1)})
                  ->has_unverified_commits);
  expect_plan({create_record(1)}, 1, "unverified: lsn=2 to lsn=4");
  expect_plan({.record = create_record(1), .keeps_unverified = true}, 4, "after lsn=4,");
}

TEST_F(RecoveryPlanTest, ArchiveVerifiesTailOfActiveEpoch) {
  MemoryObjectStore archive;
  ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
  ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, batches_));
  expect_plan({create_record(1), &archive}, 4, "after lsn=4,");
}

TEST_F(RecoveryPlanTest, EndsWhereNextEpochStarts) {
  const EpochRecord record = create_record(5, {{Epoch{1}, BatchIndex{1}}, {Epoch{5}, BatchIndex{4}}});
  expect_plan({.record = record, .keeps_unverified = true}, 2, "discarded: lsn=3 to lsn=4");
}

TEST_F(RecoveryPlanTest, UsesRecordWithoutBoundariesOnlyForConsecutiveEpochs) {
  expect_plan({create_record(2)}, 2, "discarded: lsn=3 to lsn=4");
  expect_plan({create_record(3)}, 1, "unverified: lsn=2 to lsn=2");
}

TEST_F(RecoveryPlanTest, KeepsUnverifiedCommitsOnlyOnRequest) {
  expect_plan({}, 1, "unverified: lsn=2 to lsn=4");
  expect_plan({.keeps_unverified = true}, 4, "etcd has no record");
}

TEST_F(RecoveryPlanTest, DetectsBackupFromBetweenReservationAndActivation) {
  expect_plan({EpochRecord{kOriginalLogId, Epoch{1}}}, 1, "etcd's record is stale");
}

TEST_F(RecoveryPlanTest, RelatesRecordOfAncestorByLineage) {
  StoredLog log = read_stored_log(files_).value();
  log.state.lineage.branches = {{LogId{5}, Lsn{1}}};
  const RecoveryPlan plan = plan_recovery(DirectoryReplica(files_), log, {EpochRecord{LogId{5}}}).value();
  EXPECT_THAT(plan.report, HasSubstr("they share the commits through lsn=1"));
  EXPECT_FALSE(create_fork_batch(log.state, LogId{5}));
  EXPECT_TRUE(create_fork_batch(log.state, LogId{6}));
}

TEST_F(RecoveryPlanTest, DetectsStaleRecordFromAnotherNode) {
  expect_plan({.record = create_record(1), .probed_epoch = Epoch{2}}, 1, "etcd's record is stale");
}

TEST_F(RecoveryPlanTest, DetectsStaleRecordAndEndOfEpochFromArchive) {
  BatchBuilder builder;
  builder.add_control_record(EpochStartRecord{kOriginalLogId});
  batches_.resize(3);
  batches_.push_back(builder.build(batches_.back().get_end(), Epoch{2}, {}));
  MemoryObjectStore archive;
  ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
  ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, batches_));
  expect_plan({create_record(1), &archive}, 2, "etcd's record is stale");
}

TEST_F(RecoveryPlanTest, HasAPlanIfNoArchivedBranchMatchesTheNode) {
  MemoryObjectStore archive;
  ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
  std::vector<Batch> branch{batches_.front()};
  while (branch.size() < 5) branch.push_back(create_batch(branch.back().get_end(), "copy"));
  ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, branch));
  StoredLog log = read_stored_log(files_).value();
  log.state.archived = log.committed_end;
  const RecoveryOptions options{create_record(1), &archive, /*keeps_unverified=*/true};
  ASSERT_TRUE(write_fork_mark(archive, kOriginalLogId, BatchIndex{2}));
  const RecoveryPlan plan = plan_recovery(DirectoryReplica(files_), log, options).value();
  EXPECT_THAT(plan.report, HasSubstr("no readable branch matches this node"));
  EXPECT_EQ(plan.state.end, log.end);
}

TEST_F(RecoveryPlanTest, IgnoresArchivedBranchThatForksAfterTheArchivedPosition) {
  // The node has archived nothing, so only its committed batches contradict the branch.
  for (const uint64_t epoch : {1, 2}) {
    MemoryObjectStore archive;
    ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
    std::vector<Batch> branch{batches_.front(), create_batch(batches_.front().get_end(), "copy")};
    while (branch.size() < 8) {
      BatchBuilder builder;
      branch.push_back(builder.build(branch.back().get_end(), Epoch{epoch}, BatchIndex{}));
    }
    ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, branch));
    expect_plan({create_record(1), &archive, /*keeps_unverified=*/true}, 4, "a copied cluster");
    expect_plan({create_record(1), &archive}, 1, "unverified: lsn=2 to lsn=4");
  }
}

TEST_F(RecoveryPlanTest, KeepsWholeLogAndWarnsIfArchiveIsDamaged) {
  MemoryObjectStore archive;
  ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
  ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, batches_));
  for (auto& [key, bytes] : archive.get_objects()) {
    if (key.find("/data/") != std::string::npos) ++bytes.at(30);
  }
  expect_plan({create_record(1), &archive, /*keeps_unverified=*/true}, 4, "warning: the archive is damaged");
}

TEST_F(RecoveryPlanTest, KeepsWholeLogAndWarnsIfAnObjectIsUnreadableOrCold) {
  class FailingStore : public MemoryObjectStore {
   public:
    Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
      if (error && key.find("/data/") != std::string::npos) return make_error(*error);
      return MemoryObjectStore::read_object(key, offset, size);
    }
    std::optional<Error> error;
  } archive;
  ASSERT_TRUE(write_archive_marker(archive, {kOriginalLogId}));
  ASSERT_TRUE(archive_batches(archive, kOriginalLogId, {}, batches_));
  const RecoveryOptions options{create_record(1), &archive, /*keeps_unverified=*/true};
  const Error outage{ErrorCode::kIoError, "outage"};
  for (const auto& failure : {make_unreadable_object_error(outage), make_cold_storage_error("key")}) {
    archive.error = failure.value();
    expect_plan(options, 4, "warning: the archive is partly unreadable");
  }
  archive.error = outage;
  EXPECT_FALSE(plan_recovery(DirectoryReplica(files_), read_stored_log(files_).value(), options));
}

TEST_F(RecoveryPlanTest, ReportsTheRemovalsInTheDirectory) {
  StoredLog log = read_stored_log(files_).value();
  log.state.nodes["n1"] = {.node = "n1", .is_removed = true};
  const std::string report =
      find_lost_removals({}, {.name = "n1"}, {}, nullptr, log, log.state).value().report;
  EXPECT_THAT(report, HasSubstr("removed_nodes=n1 stay removed"));
  EXPECT_THAT(report, HasSubstr("node=n1 leaves"));
}

TEST_F(RecoveryPlanTest, SuccessorOfEarlierReleaseIsAnAttemptOnlyIfEtcdNamesIt) {
  MemoryObjectStore archive;
  ASSERT_TRUE(write_archive_marker(archive, {.log_id = LogId{8}, .log_name = "log"}));
  ClusterConfig config;
  config.log_name = "log";
  EpochRecord record = create_record(1);
  record.supersessions = {{kOriginalLogId, LogId{8}, "log"}};
  EXPECT_TRUE(is_attempt_of_earlier_release(config, record, archive, LogId{8}).value());
  record.supersessions = {{kOriginalLogId, LogId{9}, "log"}};
  EXPECT_FALSE(is_attempt_of_earlier_release(config, record, archive, LogId{8}).value());
}

/// The archive has four objects: the node's log, a commit, the removal of n3, and another commit.
class ArchivedRemovalTest : public RecoveryPlanTest {
 protected:
  class UnreadableKeyStore : public MemoryObjectStore {
   public:
    Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
      if (key == unreadable_key) return make_unreadable_object_error({ErrorCode::kIoError, key});
      return MemoryObjectStore::read_object(key, offset, size);
    }
    std::string unreadable_key;
  };

  void SetUp() override {
    RecoveryPlanTest::SetUp();
    ASSERT_TRUE(write_archive_marker(archive_, {kOriginalLogId}));
    ASSERT_TRUE(archive_batches(archive_, kOriginalLogId, {}, batches_));
    LogPosition end = batches_.back().get_end();
    for (const bool is_removal : {false, true, false}) {
      const Batch batch = is_removal ? create_control_batch(end, NodeRecord{.node = "n3", .is_removed = true})
                                     : create_batch(end, "record");
      ASSERT_TRUE(archive_batches(archive_, kOriginalLogId, end, {batch}));
      end = batch.get_end();
    }
    config_.nodes = {{.name = "n2", .rack = "r2"}};
    node_.tls.emplace();
  }

  std::string get_data_key(size_t index) {
    return list_objects(archive_, kOriginalLogId, BatchIndex{1}).value().at(index).format_data_key();
  }

  void expect_recovered_removal() {
    const StoredLog log = read_stored_log(files_).value();
    const std::string report =
        find_lost_removals(config_, node_, {}, &archive_, log, log.state).value().report;
    EXPECT_THAT(report, HasSubstr("removed_nodes=n3 stay removed"));
    EXPECT_THAT(report, HasSubstr("warning: cannot read all node removals"));
  }

  UnreadableKeyStore archive_;
  ClusterConfig config_;
  NodeConfig node_{.name = "n1", .rack = "r1"};
};

TEST_F(ArchivedRemovalTest, RecoveryKeepsItIfTheLastObjectIsDamaged) {
  ++archive_.get_objects().at(get_data_key(3)).at(30);
  expect_recovered_removal();
}

TEST_F(ArchivedRemovalTest, RecoveryKeepsItIfAnotherObjectIsUnreadable) {
  for (const size_t index : {1U, 3U}) {
    archive_.unreadable_key = get_data_key(index);
    expect_recovered_removal();
  }
}

TEST_F(ArchivedRemovalTest, RestoreKeepsItIfAnEarlierObjectIsLostAndFailsIfThatIsUnreadable) {
  LogState state = read_stored_log(files_).value().state;
  archive_.unreadable_key = get_data_key(1);
  ArchiveReader reader(archive_, kOriginalLogId);
  EXPECT_FALSE(restore_node_removals(config_, node_, reader, state));
  archive_.get_objects().erase(std::exchange(archive_.unreadable_key, ""));
  ASSERT_TRUE(restore_node_removals(config_, node_, reader, state));
  EXPECT_TRUE(state.is_node_removed("n3"));
}

}  // namespace
}  // namespace rwal
