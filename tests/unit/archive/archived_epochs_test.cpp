#include "recovery/archived_epochs.h"

#include "archive/format/archive_snapshot.h"
#include "replica/log/log_state.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

/// Batch 51 starts an epoch. The objects of the batches from 101 to 150 are lost.
class ArchivedEpochsTest : public ArchiveTest {
 protected:
  ArchivedEpochsTest() {
    options_.object_bytes = kKiB;
    BatchBuilder builder;
    builder.add_control_record(EpochStartRecord{.log_id = kLogId});
    log_ = fork_log({builder.build({}, Epoch{1}, {}, get_batch_time(1))}, 1, 300, 1);
  }

  /// Replaces the batches after 50, and stores a snapshot of each of `snapshot_indexes`.
  void start_branch(Duration unix_time, std::initializer_list<size_t> snapshot_indexes) {
    const EpochStartRecord start{.log_id = kLogId, .primary = "n1", .unix_time = unix_time};
    const LogPosition previous = get_position(log_, 50);
    BatchBuilder builder;
    builder.add_control_record(start);
    log_.resize(50);
    log_.push_back(builder.build(previous, Epoch{1}, {}, get_batch_time(51)));
    log_ = fork_log(log_, 51, 300, static_cast<uint32_t>(unix_time.count()));
    LogState state;
    state.history = {{Epoch{1}, BatchIndex{1}, Lsn{1}, {.log_id = kLogId}},
                     {Epoch{1}, BatchIndex{51}, previous.lsn + 1, start}};
    for (const size_t index : snapshot_indexes) {
      state.end = get_position(log_, index);
      ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(state)));
    }
  }

  Result<Log> read_without_cluster(uint64_t index) {
    ArchiveReader reader(store_, kLogId);
    reader.set_epoch_loader(std::bind_front(load_archived_epochs, std::ref(store_), kLogId));
    return reader.read_batches({BatchIndex{index}});
  }
};

TEST_F(ArchivedEpochsTest, RejectsAnUnlinkedObjectOfACopy) {
  upload_range(0, 50);
  start_branch(Duration(2), {55});
  upload_range(60, 100);
  start_branch(Duration(3), {200});
  upload_range(150, 300);
  EXPECT_TRUE(is_damage(read_without_cluster(80)));
  EXPECT_TRUE(read_without_cluster(20));
}

TEST_F(ArchivedEpochsTest, RejectsItIfTheLastSnapshotIsOfTheCopy) {
  start_branch(Duration(2), {90});
  upload_range(50, 100);
  start_branch(Duration(3), {55});
  upload_range(150, 300);
  EXPECT_TRUE(is_damage(read_without_cluster(80)));
}

TEST_F(ArchivedEpochsTest, AcceptsUnlinkedObjectsOfTheSameBranch) {
  upload_range(0, 50);
  start_branch(Duration(2), {55, 120});
  upload_range(50, 100);
  upload_range(150, 300);
  EXPECT_TRUE(read_without_cluster(80));
  EXPECT_TRUE(read_without_cluster(20));
}

TEST_F(ArchivedEpochsTest, RejectsAnUnlinkedObjectOfACopyIfNoSnapshotHasItsEpoch) {
  upload_range(0, 50);
  start_branch(Duration(2), {});
  upload_range(60, 100);
  start_branch(Duration(3), {});
  upload_range(150, 300);
  EXPECT_TRUE(is_damage(read_without_cluster(80)));
  LogState state;
  state.history = {{Epoch{0}, BatchIndex{1}, Lsn{1}, {.log_id = kLogId}}};
  state.end = get_position(log_, 10);
  ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(state)));
  EXPECT_TRUE(is_damage(read_without_cluster(80)));
}

}  // namespace
}  // namespace rwal
