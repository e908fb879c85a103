#include <gtest/gtest.h>

#include "replica/log/names.h"
#include "replica/replica_components.h"
#include "storage/log/log_store.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// The node is the primary of epoch 2, whose first batch replaced the last one of `old_log_`.
class RetentionTest : public testing::Test, public NullEnvironment {
 protected:
  RetentionTest() {
    node_.log.append_batch(old_log_.front());
    node_.replicator.lead_epoch(Epoch{2}, {"n2"}, "test");
    node_.log.handle_storage_progress(
        2, {.durable_end = node_.log.get_end(), .segment_bytes = kMiB, .free_bytes = 100 * kMiB});
    node_.replicator.activate_epoch();
  }

  const std::vector<Batch> old_log_ = create_sample_log();
  ReplicaComponents node_{{.node = "n1", .log_budget = 256 * kMiB}, {*this, *this, *this, *this}};
};

TEST_F(RetentionTest, DoesNotReleasePositionOfDiscardedBatch) {
  const LogState state{.consumers = {{"audit", Lsn{1}}}};
  EXPECT_FALSE(node_.retention.is_released(state, old_log_.back().get_end()));
  EXPECT_TRUE(node_.retention.is_released(state, node_.log.get_end()));
}

TEST_F(RetentionTest, RequestsATrimForOtherLogsAndReservesLittleInAVolume) {
  const LogPosition end = node_.log.get_end();
  node_.log.commit_through(end.batch_index);
  StorageState storage{.durable_end = end,
                       .capacity_bytes = 100 * kMiB,
                       .segment_bytes = kMiB,
                       .free_bytes = 99 * kMiB,
                       .segment_ends = {end},
                       .is_shared = true};
  node_.log.handle_storage_progress(0, storage);
  EXPECT_LT(node_.retention.get_required_space(SpaceClass::kCommit), 256 * kKiB);
  EXPECT_FALSE(node_.retention.create_space_report().requested_trim);
  storage.requested_trim_bytes = 1;
  node_.log.handle_storage_progress(0, storage);
  EXPECT_EQ(node_.retention.create_space_report().requested_trim, end);
}

TEST_F(RetentionTest, DoesNotRecordDiscardedBatchAsArchived) {
  Sequencer& sequencer = node_.primary.find_services()->sequencer;
  ArchiveReport report{.has_store = true, .verified = VerifiedRange{{}, {old_log_.back().get_end()}}};
  const ArchiveCoordinator coordinator(node_.options, node_.now, *this, node_.log, node_.peers, report);
  EXPECT_FALSE(coordinator.select_record(sequencer.get_tail_state()));
  report.verified = {{}, {node_.log.get_end()}};
  EXPECT_TRUE(coordinator.select_record(sequencer.get_tail_state()));
  ++report.rewind_count;
  EXPECT_FALSE(coordinator.select_record(sequencer.get_tail_state()));
}

TEST_F(RetentionTest, RefusesNewConsumerBelowAGapAnExpiryOrALoss) {
  const LogPosition missing{.batch_index = {5}, .lsn = {50}};
  const LogPosition end{.batch_index = {9}, .lsn = {90}};
  const LogState intact{.trimmed = end, .archived = end, .archive = {.points = {{end}}}};
  EXPECT_TRUE(node_.retention.check_new_consumer(intact, Lsn{0}));
  const auto expect_limit = [&](const LogState& state) {
    EXPECT_EQ(node_.retention.check_new_consumer(state, Lsn{49}).error().code, ErrorCode::kTrimmed);
    EXPECT_TRUE(node_.retention.check_new_consumer(state, Lsn{50}));
  };
  expect_limit({.trimmed = missing});
  expect_limit({.trimmed = end, .archived = end, .archive = {{{end}}, {.gap_end = missing}}});
  expect_limit({.trimmed = end, .archived = end, .archive = {{{end}}, {.expired = {missing}}}});
  node_.retention.set_archive_health({.lost_lsn = missing.lsn});
  expect_limit(intact);
}

TEST_F(RetentionTest, AdvisesTheOverrideOnlyIfTheArchiveIsStalled) {
  node_.retention.set_archive_health({.has_peer_with_store = true});
  for (const bool is_stalled : {false, true})
    EXPECT_EQ(node_.retention.describe_holder({}, is_stalled).action.find("override") != std::string::npos,
              is_stalled);
}

TEST_F(RetentionTest, RequiresTheArchiveThatOnlyAPeerHasConfigured) {
  const LogState state{.consumers = {{"audit", Lsn{1}}}};
  node_.retention.set_archive_health({.has_peer_with_store = true});
  EXPECT_FALSE(node_.retention.is_released(state, node_.log.get_end()));
}

TEST_F(RetentionTest, DoesNotReportUploadOfTrimmedRangeAsArchiveFailure) {
  struct : ArchivePort {
    void submit_job(uint64_t /*job_id*/, ArchiveJob /*job*/) override {}
    [[nodiscard]] uint64_t get_transferred_bytes(uint64_t /*job_id*/) const override { return 0; }
    void read_batches(uint64_t /*read_id*/, const ReadRequest& /*request*/,
                      const ArchiveView& /*view*/) override {}
    void set_epoch_history(const std::vector<EpochHistoryEntry>& /*epochs*/) override {}
  } archive;
  ArchiveJobTable jobs(node_.options, node_.now, &archive, *this);
  // The archiver lists the error of each task as a problem.
  for (const ErrorCode code : {ErrorCode::kTrimmed, ErrorCode::kUnavailable}) {
    ArchiveTask task;
    jobs.submit_job(task, UploadJob{});
    EXPECT_FALSE(jobs.finish_job(task, Result<PreparedObject>(make_error(code, "injected failure"))));
    EXPECT_EQ(task.error.has_value(), code == ErrorCode::kUnavailable);
  }
}

TEST_F(RetentionTest, AsksForReplacementIfOnlyEpochStartsFit) {
  EXPECT_TRUE(node_.publisher.create_view().get_self().state.disk.has_space);
  StorageState storage = node_.log.get_storage();
  storage.free_bytes = node_.retention.get_required_space(SpaceClass::kRelease);
  node_.log.handle_storage_progress(0, storage);
  EXPECT_FALSE(node_.publisher.create_view().get_self().state.disk.has_space);
}

TEST_F(RetentionTest, MemberRequestsTrimBeforePrewrittenSpaceRunsOut) {
  const LogPosition released_end = node_.log.get_end();
  const auto request_trim = [&](const LogPosition& segment_end, uint64_t writable_bytes) {
    node_.log.handle_storage_progress(0, {.durable_end = node_.log.get_end(),
                                          .capacity_bytes = 250 * kMiB,
                                          .segment_bytes = kMiB,
                                          .free_bytes = 200 * kMiB,
                                          .unprepared_bytes = 200 * kMiB - writable_bytes,
                                          .segment_ends = {segment_end}});
    return node_.retention.create_space_report().requested_trim;
  };
  const uint64_t reserved_bytes = node_.retention.get_required_space(SpaceClass::kCommit);

  node_.membership.active = ActiveEpoch{.primary = node_.membership.self};
  EXPECT_EQ(request_trim(released_end, reserved_bytes + kMiB), released_end);
  EXPECT_FALSE(request_trim(released_end, 2 * reserved_bytes));
  EXPECT_FALSE(request_trim(old_log_.back().get_end(), reserved_bytes));

  node_.membership.active = ActiveEpoch{.primary = {"n2"}};
  EXPECT_FALSE(request_trim(released_end, reserved_bytes));
}

/// Returns a state with 5,000 epochs, and every other table at its limit.
LogState create_largest_state(uint64_t generation_count) {
  LogState state;
  state.history.resize(5000, {.start = {{}, "node-1", {"node-2"}, {}, std::string(64, 'x')}});
  for (uint64_t generation = 1; generation <= generation_count; ++generation) {
    const std::string name =
        generation <= kMaxNameCount ? fmt::format("{:{}}", generation, kMaxNameBytes) : "";
    state.apply_record(WriterOpenRecord{.generation = generation, .name = name}, generation_count);
    state.apply_record(CheckpointRecord{name}, generation_count);
    state.apply_record(NodeRecord{name, name}, generation_count);
    state.apply_record(ConsumerOwnerRecord{name, {name, name}}, generation_count);
    state.apply_record(EngineConsumerRecord{name, name}, generation_count);
    for (int index = 0; index < 3 && !name.empty(); ++index)
      state.apply_record(EnginePrefixRecord{name, {Lsn{UINT64_MAX}, name}}, generation_count);
    const AdminChange change{.certificate_name = std::string(64, 'x'),
                             .address = std::string(47, 'x'),
                             .description = std::string(3 * kMaxNameBytes + 64, 'x')};
    state.apply_record(RequestRecord{{UINT64_MAX, std::string(24, 'x')}, change}, generation_count);
    for (uint64_t sequence = 1; sequence <= kMaxMeanRunsPerGeneration; ++sequence) {
      state.writers.apply_commits({.commit_count = 1, .generation = generation, .first_sequence = sequence},
                                  Lsn{sequence * generation_count + generation}, generation_count);
    }
  }
  return state;
}

TEST_F(RetentionTest, SavesLargestSnapshotOnFullFileSystem) {
  const ReplicaOptions& options = node_.options;
  MemoryFileSystem files(1);
  const auto store = LogStore::open(files, {LogId{1}, options.log_budget}, node_.log).value();
  files.set_capacity(0);
  const StorageCommand save =
      SaveSnapshot{create_snapshot(create_largest_state(options.max_generation_count))};
  const Result<size_t> result = store->execute_commands({&save, 1});
  EXPECT_TRUE(result) << "state_bytes=" << std::get<SaveSnapshot>(save).snapshot.state.size();
}

}  // namespace
}  // namespace rwal
