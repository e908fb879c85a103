#include "recovery/restore_point.h"

#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "archive/format/archive_snapshot.h"
#include "archive/format/completion_mark.h"
#include "format/commit_decoder.h"
#include "support/archive_batches.h"
#include "support/error_code.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

constexpr LogId kSourceLogId{1};

/// The archive has an epoch start at time 10, lsns 1 to 4 at 20, a new consumer at 30, and lsns 5 to 8 at 40.
class RestorePointTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_archive_marker(store_, {kSourceLogId}));
    builder_.add_control_record(EpochStartRecord{kSourceLogId});
    archive_batch(0);
    archive_batch(2);
    builder_.add_control_record(CheckpointRecord{"engine", Lsn{4}});
    archive_batch(0);
    builder_.add_control_record(TrimRecord{});
    archive_batch(2);
  }

  /// Each entry has two commits, whose records are their lsns.
  void archive_batch(int entry_count) {
    for (int index = 0; index < entry_count; ++index) {
      std::string body;
      for (const uint64_t offset : {1, 2}) {
        const std::string record = fmt::to_string(end_.lsn + builder_.get_commit_count() + offset);
        append_commit(std::array{Record(record)}, body);
      }
      builder_.add_entry({.body_checksum = verify_commits(body)->checksum, .commit_count = 2},
                         SharedBytes(body));
    }
    const Batch batch = builder_.build(end_, Epoch{1}, {}, Duration(10 * (end_.batch_index.value + 1)));
    ASSERT_TRUE(archive_batches(store_, kSourceLogId, std::exchange(end_, batch.get_end()), {batch},
                                {{BatchIndex{1}, Lsn{1}, Duration(10)}}));
  }

  Result<RestorePoint> load_at_time(int64_t time) {
    return load_restore_point(reader_, {.time = UtcTime(Duration(time))});
  }

  MemoryObjectStore store_;
  ArchiveReader reader_{store_, kSourceLogId};
  BatchBuilder builder_;
  LogPosition end_;
};

TEST_F(RestorePointTest, EndsAtExactlyEachLsn) {
  for (uint64_t lsn = 1; lsn <= 8; ++lsn) {
    RestorePoint point = load_restore_point(reader_, {lsn}).value();
    EXPECT_EQ(point.get_last_lsn(), Lsn{lsn});
    ASSERT_EQ(point.partial_batch.has_value(), lsn % 4 != 0);
    if (!point.partial_batch) continue;
    const Batch batch = Batch::parse(point.partial_batch->get_bytes()).value();
    CommitDecoder decoder;
    for (const Commit& commit : decoder.decode_batches({&batch, 1})) {
      EXPECT_EQ(commit.records[0], fmt::to_string(commit.lsn));
      EXPECT_EQ(commit.time, UtcTime(Duration(lsn < 4 ? 20 : 40)));
    }
    point.state.apply_batch(batch, /*max_generation_count=*/8);
    EXPECT_EQ(point.state.trimmed, point.state.archived);
  }
}

TEST_F(RestorePointTest, KeepsTheCommitsAndConsumersThroughATime) {
  archive_batch(1);
  for (const int64_t time : {20, 29, 30, 39, 40}) {
    const RestorePoint point = load_at_time(time).value();
    EXPECT_EQ(point.get_last_lsn().value, time < 40 ? 4 : 8);
    EXPECT_EQ(point.state.consumers.contains("engine"), time >= 30);
  }
}

TEST_F(RestorePointTest, RefusesTheTimeOfTheLastArchivedBatch) {
  EXPECT_EQ(get_error_code(load_at_time(40)), ErrorCode::kNotFound);
}

TEST_F(RestorePointTest, RefusesATargetOutsideTheHistory) {
  for (const int64_t time : {19, 41}) EXPECT_EQ(get_error_code(load_at_time(time)), ErrorCode::kNotFound);
  for (const uint64_t lsn : {0, 9})
    EXPECT_EQ(get_error_code(load_restore_point(reader_, {lsn})), ErrorCode::kNotFound);
}

TEST_F(RestorePointTest, RecordsEarlierContinuationsOfTheSameHistory) {
  ASSERT_TRUE(write_archive_marker(store_, {LogId{3}, ParentLog{kSourceLogId, {.lsn = {4}}}}));
  ASSERT_TRUE(write_archive_marker(store_, {LogId{2}, ParentLog{LogId{3}, {.lsn = {7}}}}));
  ASSERT_TRUE(write_archive_marker(store_, {LogId{9}}));
  EXPECT_EQ(load_restore_point(reader_, {}).value().state.lineage.branches,
            (std::vector<RelatedBranch>{{LogId{2}, Lsn{4}}, {LogId{3}, Lsn{4}}}));
}

TEST_F(RestorePointTest, FindsTheForkOfAMarkerWithoutASharedLsnInTheEpochHistory) {
  constexpr LogId kBranchId{2};
  RestorePoint point = load_restore_point(reader_, {6}).value();
  LogState& state = point.state;
  const LogPosition fork = state.end;
  ASSERT_TRUE(
      write_archive_marker(store_, {kBranchId, ParentLog{kSourceLogId, fork, "", state.get_archive_view()}}));
  EXPECT_EQ(load_shared_lsns(store_, kSourceLogId, Lsn{8}).value().at(kBranchId), Lsn{4});

  const Batch partial_batch = point.partial_batch.value_or(Batch());
  builder_.add_control_record(EpochStartRecord{kBranchId});
  const std::vector batches{partial_batch,
                            builder_.build(partial_batch.get_end(), Epoch{2}, {}, Duration(50))};
  for (const Batch& batch : batches) state.apply_batch(batch, /*max_generation_count=*/8);
  ASSERT_TRUE(archive_batches(store_, kBranchId, fork, batches));
  ASSERT_TRUE(store_snapshot(store_, kBranchId, create_snapshot(state)));
  EXPECT_EQ(load_shared_lsns(store_, kSourceLogId, Lsn{8}).value().at(kBranchId), Lsn{6});
}

TEST_F(RestorePointTest, RecordsABranchWhoseMarkerIsLostAndItsSuccessor) {
  constexpr LogId kBranchId{2};
  ASSERT_TRUE(write_archive_marker(store_, {kBranchId, ParentLog{kSourceLogId, {.lsn = {4}}}}));
  ASSERT_TRUE(write_completion_mark(store_, kBranchId));
  ASSERT_TRUE(write_archive_marker(store_, {LogId{3}, ParentLog{kBranchId, {.lsn = {7}}}}));
  ASSERT_TRUE(store_.delete_object(format_marker_key(kBranchId)));
  LogState state = load_restore_point(reader_, {}).value().state;
  EXPECT_EQ(state.lineage.branches, (std::vector<RelatedBranch>{{kBranchId, Lsn{}}, {LogId{3}, Lsn{}}}));

  state.lineage.branches = {{kSourceLogId, Lsn{4}}};
  ASSERT_TRUE(store_snapshot(store_, kBranchId, create_snapshot(state)));
  EXPECT_EQ(load_restore_point(reader_, {}).value().state.lineage.branches,
            (std::vector<RelatedBranch>{{kBranchId, Lsn{4}}, {LogId{3}, Lsn{4}}}));
}

}  // namespace
}  // namespace rwal
