#include <gtest/gtest.h>

#include "archive/audit/archive_audit.h"
#include "archive/format/archive_marker.h"
#include "archive/format/archive_snapshot.h"
#include "format/commit.h"
#include "recovery/archived_state.h"
#include "recovery/branch_selection.h"
#include "support/archive_batches.h"
#include "support/error_code.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

constexpr LogId kLogId{1};

/// Batch N holds the commit with lsn N and one control record.
class ArchiveRestoreTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(write_archive_marker(store_, {kLogId})); }

  Batch append_batch(const ControlRecord& record) {
    std::string commit;
    append_commit(std::vector<Record>{"record"}, commit);
    BatchBuilder builder;
    builder.add_control_record(record);
    builder.add_entry({.body_checksum = verify_commits(commit)->checksum, .commit_count = 1},
                      SharedBytes(commit));
    Batch batch =
        builder.build(end_, end_.epoch + (std::holds_alternative<EpochStartRecord>(record) ? 1 : 0), {});
    end_ = batch.get_end();
    return batch;
  }

  void archive_batch(const ControlRecord& record) {
    const LogPosition start = end_;
    const Batch batch = append_batch(record);
    ASSERT_TRUE(archive_batches(store_, kLogId, start, {batch}));
  }

  void remove_index_keys() {
    std::erase_if(store_.get_objects(), [](const auto& entry) { return entry.second.empty(); });
  }
  void remove_object(uint64_t lsn) {
    ASSERT_TRUE(delete_object_and_index_entry(store_, list_objects(store_, kLogId, Lsn{lsn}).value().at(0)));
  }
  Result<ArchiveView> load_extended_view() {
    ArchiveReader reader(store_, kLogId);
    reader.include_unindexed_objects();
    return reader.get_view();
  }

  MemoryObjectStore store_;
  ArchiveReader reader_{store_, kLogId};
  LogPosition end_;
};

TEST_F(ArchiveRestoreTest, KeepsEpochsAndConsumersButNoAddressesWritersOrOverride) {
  ArchiveReader empty_reader(store_, kLogId);
  EXPECT_FALSE(load_archived_state(empty_reader));
  archive_batch(EpochStartRecord{.cause = "first start"});
  archive_batch(CheckpointRecord{"engine", Lsn{1}});
  archive_batch(NodeRecord{.node = "n1", .is_removed = true});
  archive_batch(NodeRecord{.node = "n2", .address = "a:1"});
  archive_batch(WriterOpenRecord{.writer_id = 1, .generation = 1});
  archive_batch(ArchiveOverrideRecord{.is_enabled = true});
  const LogState state = load_archived_state(reader_).value();
  const auto gaps = audit_archive(reader_).value().gaps;
  EXPECT_TRUE(gaps.empty());
  EXPECT_TRUE(state.end == end_ && state.trimmed == end_ && state.archived == end_);
  EXPECT_EQ(state.history.at(0).start.cause, "first start");
  EXPECT_EQ(state.consumers.at("engine"), Lsn{1});
  EXPECT_TRUE(state.nodes.size() == 1 && state.is_node_removed("n1"));
  EXPECT_TRUE(state.writers.generations.empty() && !state.is_archive_overridden);
}

TEST_F(ArchiveRestoreTest, KeepsOwnersOfWriterNamesWithoutTheirHolders) {
  archive_batch(EpochStartRecord{});
  archive_batch(
      WriterOpenRecord{.writer_id = 1, .generation = 1, .name = "ledger", .owner = WriterOwner{"engine"}});
  archive_batch(WriterOpenRecord{.writer_id = 3, .generation = 2, .name = "unowned"});
  const WriterTable writers = load_archived_state(reader_).value().writers;
  ASSERT_EQ(writers.names.size(), 1);
  EXPECT_EQ(writers.names.at("ledger").owner.value_or(WriterOwner{}).certificate_name, "engine");
  for (const uint64_t writer_id : {0, 1}) EXPECT_FALSE(writers.check_name_holder("ledger", writer_id));
}

TEST_F(ArchiveRestoreTest, KeepsPrefixPeriodOfFormat2) {
  const PrefixPeriod period{Lsn{3}, "counter/"};
  archive_batch(EpochStartRecord{});
  archive_batch(WriterOpenRecord{.writer_id = 1, .generation = 1, .name = "counter", .period = period});
  EXPECT_EQ(load_archived_state(reader_).value().engines.find_last_prefix("counter"), period.commit_prefix);
}

TEST_F(ArchiveRestoreTest, ReportsAGapAndKeepsTheEpochThatStartedInIt) {
  archive_batch(EpochStartRecord{});
  append_batch(EpochStartRecord{});
  archive_batch(CheckpointRecord{});
  const LogState state = load_archived_state(reader_).value();
  const auto gaps = audit_archive(reader_).value().gaps;
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_TRUE(gaps[0].first == Lsn{2} && gaps[0].last == Lsn{2});
  EXPECT_EQ(state.history.back().epoch, Epoch{2});
  EXPECT_TRUE(audit_archive(reader_, {.first_index = {3}}).value().gaps.empty());
}

TEST_F(ArchiveRestoreTest, TakesTheMetadataOfAGapFromTheNextSnapshot) {
  LogState live;
  for (const ControlRecord& record : std::vector<ControlRecord>{EpochStartRecord{}, FormatVersionRecord{3},
                                                                CheckpointRecord{"engine", Lsn{3}}})
    live.apply_batch(append_batch(record), 1);
  archive_batch(TimeResetRecord{});
  live.end = end_;
  for (const ControlRecord& record :
       std::vector<ControlRecord>{CheckpointRecord{"engine", Lsn{5}}, ConsumerRemovalRecord{"engine"}}) {
    live.apply_batch(append_batch(record), 1);
    ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(live)));
  }
  const LogState state = load_archived_state(reader_).value();
  EXPECT_EQ(state.format_version, 3);
  EXPECT_EQ(state.consumers, (decltype(state.consumers){{"engine", Lsn{3}}}));
}

TEST_F(ArchiveRestoreTest, ReadsOnlyTheBatchesFromTheLastSnapshotOn) {
  archive_batch(EpochStartRecord{});
  archive_batch(CheckpointRecord{"early", Lsn{1}});
  archive_batch(CheckpointRecord{"removed", Lsn{1}});
  ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(load_archived_state(reader_).value())));
  archive_batch(ConsumerRemovalRecord{"removed"});
  archive_batch(CheckpointRecord{"late", Lsn{4}});
  ASSERT_TRUE(
      delete_object_and_index_entry(store_, list_objects(store_, kLogId, BatchIndex{2}).value().at(0)));
  ArchiveReader reader(store_, kLogId);
  using Consumers = decltype(LogState::consumers);
  EXPECT_EQ(load_archived_state(reader).value().consumers, (Consumers{{"early", {1}}, {"late", {4}}}));
  EXPECT_EQ(load_archived_state(reader, BatchIndex{4}).value().consumers, (Consumers{{"early", {1}}}));
}

TEST_F(ArchiveRestoreTest, SelectsTheLatestLogOnlyIfItIsUnique) {
  ASSERT_TRUE(write_archive_marker(store_, {LogId{2}, ParentLog{kLogId}}));
  EXPECT_EQ(select_archived_log(store_, "").value(), LogId{2});
  ASSERT_TRUE(write_archive_marker(store_, {LogId{3}, ParentLog{kLogId}}));
  EXPECT_FALSE(select_archived_log(store_, ""));
  EXPECT_FALSE(select_archived_log(store_, "0000000000000004"));
  EXPECT_EQ(select_archived_log(store_, "0000000000000001").value(), kLogId);
}

TEST_F(ArchiveRestoreTest, MissingUnindexedObjectIsALossOnlyIfTheLogHasRecordedIt) {
  archive_batch(EpochStartRecord{});
  const LogPosition first_end = end_;
  archive_batch(CheckpointRecord{});
  const LogPosition second_end = end_;
  archive_batch(ArchiveRecord{first_end});
  archive_batch(ArchiveRecord{second_end});
  archive_batch(CheckpointRecord{});
  remove_index_keys();
  EXPECT_EQ(load_extended_view().value().head.position, end_);
  remove_object(2);
  EXPECT_EQ(get_error_code(load_extended_view()), ErrorCode::kCorruption);
  EXPECT_EQ(find_last_readable_view(store_, kLogId, Lsn{1}).value().value_or(ArchiveView{}).head.position,
            first_end);
  // A crash during concurrent uploads can leave this state.
  remove_object(4);
  EXPECT_EQ(load_extended_view().value().head.position, first_end);
}

TEST_F(ArchiveRestoreTest, MissingUnindexedObjectIsALossIfTooManyFollowIt) {
  archive_batch(EpochStartRecord{});
  for (int index = 0; index < 66; ++index) archive_batch(CheckpointRecord{});
  remove_index_keys();
  remove_object(2);
  EXPECT_EQ(get_error_code(load_extended_view()), ErrorCode::kCorruption);
  remove_object(67);
  EXPECT_EQ(load_extended_view().value().head.position.lsn, Lsn{1});
}

TEST_F(ArchiveRestoreTest, FindsTheUnindexedObjectsAfterAnExpiry) {
  archive_batch(EpochStartRecord{});
  const ChainPoint expired = find_last_view(store_, kLogId).value().head;
  archive_batch(CheckpointRecord{});
  const ChainPoint previous = find_last_view(store_, kLogId).value().head;
  const std::vector batches{append_batch(CheckpointRecord{})};
  ASSERT_TRUE(
      upload_archive_range(store_, kLogId, {previous, previous.position, end_, {expired}, batches}, {}, {}));
  remove_index_keys();
  remove_object(1);
  EXPECT_EQ(load_extended_view().value().head.position, end_);
  EXPECT_EQ(find_last_stored_lsn(store_, kLogId, {}).value(), end_.lsn);
}

}  // namespace
}  // namespace rwal
