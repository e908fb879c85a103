#include "recovery/forced_recovery.h"

#include <gmock/gmock.h>

#include "support/memory_file_system.h"
#include "support/sample_batches.h"

namespace rwal {
namespace {

/// Gives segments of eight flushes.
constexpr uint64_t kLogBudget = kMiB;
constexpr LogId kOldLogId{7};
constexpr size_t kStoredBatchCount = 20;

struct Scenario {
  const char* name;
  size_t snapshot_index = 0;
  Lsn consumer_lsn;
  size_t damaged_index = 0;  ///< The batch whose frame header has a flipped bit, or 0.
  size_t expected_trimmed_index = 0;
  size_t expected_end_index = 0;
};

void PrintTo(const Scenario& scenario, std::ostream* output) { *output << scenario.name; }

constexpr auto kScenarios = std::to_array<Scenario>({
    {"IntactLog", 10, {5}, 0, 0, 20},
    {"SnapshotBeyondLog", 25, {22}, 0, 0, 20},
    {"DamagedTail", 5, {3}, 12, 0, 11},
    {"DamagedRecyclableSegment", 20, {6}, 3, 8, 20},
    {"DamagedUnreleasedSegment", 20, {6}, 12, 0, 8},
    {"DamagedSegmentWithCommittedPrefix", 20, {6}, 15, 0, 8},
    {"DamagedHeaderOfLastSegment", 20, {6}, 17, 0, 16},
});

class ForcedRecoveryTest : public testing::TestWithParam<Scenario> {
 protected:
  void SetUp() override {
    const Scenario& scenario = GetParam();
    std::vector<Batch> batches = create_sample_log();
    batches.push_back(
        create_control_batch(batches.back().get_end(), CheckpointRecord{"engine", scenario.consumer_lsn}));
    while (batches.size() < std::max(kStoredBatchCount, scenario.snapshot_index))
      batches.push_back(create_batch(batches.back().get_end(), "record", batches.back().get_index()));
    for (const Batch& batch : std::span(batches).first(kStoredBatchCount))
      ASSERT_TRUE(execute_offline_command(files_, kOldLogId, kLogBudget, AppendBatch{batch}));
    LogState state;
    for (const Batch& batch : std::span(batches).first(scenario.snapshot_index)) state.apply_batch(batch, 1);
    ASSERT_TRUE(execute_offline_command(files_, kOldLogId, kLogBudget, SaveSnapshot{create_snapshot(state)}));
    if (const size_t index = scenario.damaged_index; index != 0)
      files_.get_bytes(format_segment_name((index - 1) / 8))[(index - 1) % 8 * kBlockBytes] ^= 1;
  }

  Result<void> recover_directory(LogId log_id) {
    const StoredLog log = read_stored_log(files_).value();
    return rewrite_stored_log(
        files_, {log_id, log.identity.segment_bytes}, kLogBudget,
        select_recovered_state(log, find_damaged_segments(log).value(), /*has_archive=*/false).value());
  }

  void expect_recovered_log() {
    const StoredLog log = read_stored_log(files_).value();
    EXPECT_EQ(format_damage(log, find_damaged_segments(log).value()), "");
    EXPECT_EQ(log.state.end, log.end);
    EXPECT_EQ(log.state.trimmed.batch_index.value, GetParam().expected_trimmed_index);
    EXPECT_EQ(log.end.batch_index.value, GetParam().expected_end_index);
  }

  MemoryFileSystem files_{1};
};

TEST_P(ForcedRecoveryTest, LeavesIntactLogUnderNewLogId) {
  ASSERT_TRUE(recover_directory(LogId{8}));
  expect_recovered_log();
  const StoredLog log = read_stored_log(files_).value();
  EXPECT_EQ(log.identity.log_id, LogId{8});
}

TEST_P(ForcedRecoveryTest, LosesNoMoreWhenRepeatedAfterEachCrashPoint) {
  const auto image = files_.save_image();
  for (uint64_t operation_count = 0; !HasFailure(); ++operation_count) {
    SCOPED_TRACE(fmt::format("operation_count={}", operation_count));
    files_.restore_image(image);
    files_.fail_after(operation_count);
    if (recover_directory(LogId{8})) return;
    files_.lose_power();
    ASSERT_TRUE(recover_directory(LogId{9}));
    expect_recovered_log();
  }
}

INSTANTIATE_TEST_SUITE_P(Directories, ForcedRecoveryTest, testing::ValuesIn(kScenarios),
                         testing::PrintToStringParamName());

TEST(RecoveredStateTest, RefersToNothingBeyondTheLog) {
  const LogPosition end{Epoch{1}, BatchIndex{5}, Lsn{4}};
  const LogPosition applied{Epoch{2}, BatchIndex{9}, Lsn{7}};
  const StoredLog log{.end = end,
                      .state = {.end = applied,
                                .archived = applied,
                                .history = {{Epoch{1}}, {Epoch{2}}},
                                .consumers = {{"fast", Lsn{7}}, {"slow", Lsn{2}}},
                                .writers = {.next_generation = 3, .generations = {{2, Generation{}}}}}};
  const LogState state = select_recovered_state(log, {}, /*has_archive=*/true).value();
  EXPECT_EQ(state.archived, end);
  EXPECT_EQ(state.history.back().epoch, Epoch{1});
  EXPECT_EQ(state.consumers, (std::map<std::string, Lsn>{{"fast", Lsn{4}}, {"slow", Lsn{2}}}));
  EXPECT_TRUE(state.writers.generations.empty());
  EXPECT_EQ(state.writers.next_generation, 3);
}

TEST(RecoveredStateTest, KeepsOwnersOfWriterNamesWithoutTheirHolders) {
  StoredLog log{.end = {Epoch{1}, BatchIndex{5}, Lsn{4}},
                .state = {.end = {Epoch{1}, BatchIndex{9}, Lsn{8}}, .history = {{Epoch{1}}}}};
  log.state.writers.names["ledger"] = {.writer_id = 7, .owner = WriterOwner{"engine"}};
  const WriterTable writers = select_recovered_state(log, {}, /*has_archive=*/false).value().writers;
  ASSERT_TRUE(writers.names.contains("ledger"));
  EXPECT_EQ(writers.names.at("ledger").owner.value_or(WriterOwner{}).certificate_name, "engine");
  EXPECT_FALSE(writers.check_name_holder("ledger", 7));
}

TEST(RecoveredStateTest, OmitsPrefixPeriodsAndTimeRunsOfLostBatches) {
  StoredLog log{.end = {Epoch{1}, BatchIndex{5}, Lsn{4}},
                .state = {.end = {Epoch{1}, BatchIndex{9}, Lsn{8}}, .history = {{Epoch{1}}}}};
  log.state.engines.periods = {{"kept", {{Lsn{1}, "a"}, {Lsn{7}, "b"}}}, {"lost", {{Lsn{6}, "c"}}}};
  log.state.time_runs.runs = {{BatchIndex{1}, BatchIndex{6}, Lsn{1}, Lsn{5}},
                              {BatchIndex{7}, BatchIndex{9}, Lsn{6}, Lsn{8}}};
  const LogState state = select_recovered_state(log, {}, /*has_archive=*/false).value();
  EXPECT_EQ(state.engines.periods, (decltype(state.engines.periods){{"kept", {{Lsn{1}, "a"}}}}));
  ASSERT_EQ(state.time_runs.runs.size(), 1);
  EXPECT_EQ(state.time_runs.runs.back().last_lsn, Lsn{4});
}

TEST(ShortSegmentTest, IsReportedAsDamageUntilRecovery) {
  for (const uint64_t size : {7 * kBlockBytes, kBlockBytes + 1, uint64_t{0}}) {
    SCOPED_TRACE(size);
    MemoryFileSystem files{1};
    std::vector<Batch> batches = create_sample_log();
    while (batches.size() < 9) batches.push_back(create_batch(batches.back().get_end(), "record"));
    for (const Batch& batch : batches)
      ASSERT_TRUE(execute_offline_command(files, kOldLogId, kLogBudget, AppendBatch{batch}));
    files.get_bytes("segment-0001").resize(size);
    StoredLog log = read_stored_log(files).value();
    EXPECT_EQ(log.is_tail_damaged, size > 0);
    EXPECT_THAT(format_damage(log, {}), testing::HasSubstr("segment-0001 is shorter"));
    ASSERT_TRUE(rewrite_stored_log(files, {LogId{8}, log.identity.segment_bytes}, kLogBudget, log.state));
    log = read_stored_log(files).value();
    EXPECT_EQ(format_damage(log, {}), "");
    EXPECT_EQ(log.end.batch_index, BatchIndex{8});
  }
}

TEST(RecoveredStateTest, MustFitInLoweredBudget) {
  StoredLog log{.identity = {kOldLogId, 10 * kMiB}};
  LogPosition& end = log.state.end = {.batch_index = BatchIndex{9}, .lsn = Lsn{8}};
  log.segments.resize(28, {.end = end});
  end.offset = 270 * kMiB;
  EXPECT_TRUE(check_recovered_size(log, log.state, 320 * kMiB));
  EXPECT_FALSE(check_recovered_size(log, log.state, 256 * kMiB));
  end.offset = 100 * kMiB;
  EXPECT_TRUE(check_recovered_size(log, log.state, 256 * kMiB));
}

TEST(RecoveredStateTest, RefusesEmptyLog) {
  EXPECT_EQ(select_recovered_state({}, {}, /*has_archive=*/false).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace rwal
