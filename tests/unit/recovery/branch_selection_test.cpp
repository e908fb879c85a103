#include "recovery/branch_selection.h"

#include <gmock/gmock.h>

#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/format/supersession_mark.h"
#include "support/archive_batches.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

constexpr LogId kParentId{0xA};
constexpr LogId kChildId{0xB};

class BranchSelectionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_archive_marker(store_, {kParentId}));
    ASSERT_TRUE(archive_batches(store_, kParentId, {}, create_sample_log()));
    add_child(kChildId);
  }

  void add_child(LogId log_id) {
    ASSERT_TRUE(write_archive_marker(store_, {log_id, ParentLog{kParentId, end_}}));
  }
  void supersede_parent(LogId successor_id) {
    ASSERT_TRUE(write_supersession_mark(store_, kParentId,
                                        {Supersession{kParentId, successor_id}, end_.batch_index}));
  }
  void archive_commit_of_parent() {
    ASSERT_TRUE(archive_batches(store_, kParentId, end_, {create_batch(end_, "later")}));
  }
  void archive_commit_of_child() {
    ASSERT_TRUE(archive_batches(store_, kChildId, end_, {create_batch(end_, "restored")}));
  }
  void expect_lost_marker() {
    const Result<LogId> log_id = select_archived_log(store_, "");
    ASSERT_FALSE(log_id);
    EXPECT_THAT(log_id.error().message, testing::HasSubstr("markers/000000000000000b"));
    EXPECT_FALSE(check_no_archived_successor(store_, kParentId));
    EXPECT_EQ(select_archived_log(store_, "000000000000000a").value(), kParentId);
  }
  void expect_fork() {
    const Result<LogId> log_id = select_archived_log(store_, "");
    ASSERT_FALSE(log_id);
    EXPECT_THAT(log_id.error().message, testing::HasSubstr("--log-id"));
    EXPECT_EQ(select_archived_log(store_, "000000000000000A").value(), kParentId);
  }

  MemoryObjectStore store_;
  LogPosition end_ = create_sample_log().back().get_end();
};

TEST_F(BranchSelectionTest, UnmarkedParentThatContinuedIsFork) {
  EXPECT_EQ(select_archived_log(store_, "").value(), kChildId);
  archive_commit_of_parent();
  expect_fork();
}

TEST_F(BranchSelectionTest, SupersededParentThatContinuedIsFork) {
  supersede_parent(kChildId);
  EXPECT_EQ(select_archived_log(store_, "").value(), kChildId);
  archive_commit_of_parent();
  expect_fork();
}

TEST_F(BranchSelectionTest, ReinstatedParentIsFork) {
  supersede_parent(kChildId);
  ASSERT_TRUE(write_supersession_mark(store_, kParentId, {}));
  expect_fork();
}

TEST_F(BranchSelectionTest, IgnoresEmptyChildOfInterruptedCommand) {
  supersede_parent(LogId{0xC});
  add_child(LogId{0xC});
  EXPECT_EQ(select_archived_log(store_, "").value(), LogId{0xC});
}

TEST_F(BranchSelectionTest, RefusesThePredecessorOfALogWhoseMarkerIsLost) {
  supersede_parent(kChildId);
  archive_commit_of_child();
  store_.get_objects().erase("markers/000000000000000b");
  expect_lost_marker();
  std::erase_if(store_.get_objects(),
                [](const auto& entry) { return entry.first.starts_with("supersessions/"); });
  expect_lost_marker();
}

TEST_F(BranchSelectionTest, MarkerOfAFailedRestoreDoesNotHideTheLossOfItsParentsMarker) {
  supersede_parent(kChildId);
  archive_commit_of_child();
  ASSERT_TRUE(write_archive_marker(
      store_, {.log_id = LogId{0xC}, .parent = ParentLog{kChildId, end_}, .needs_completion = true}));
  store_.get_objects().erase("markers/000000000000000b");
  expect_lost_marker();
}

TEST_F(BranchSelectionTest, DetectsTheLostMarkerOfALogThatHasArchivedNothing) {
  ASSERT_TRUE(write_completion_mark(store_, kChildId));
  store_.get_objects().erase("markers/000000000000000b");
  expect_lost_marker();
}

TEST_F(BranchSelectionTest, IgnoresAMarkOfAnInterruptedCommandAndForeignKeys) {
  store_.get_objects().erase("markers/000000000000000b");
  supersede_parent(kChildId);
  for (const char* key :
       {"0", "000000000000000c", "000000000000000d/notes", "backup/000000000000000e/data/x"})
    store_.get_objects()[key] = "foreign";
  EXPECT_EQ(select_archived_log(store_, "").value(), kParentId);
}

TEST_F(BranchSelectionTest, SelectsTheSuccessorInACopyOfTheStoreWithoutEmptyObjects) {
  store_.get_objects().erase("markers/000000000000000b");
  ASSERT_TRUE(write_archive_marker(
      store_, {.log_id = kChildId, .parent = ParentLog{kParentId, end_}, .needs_completion = true}));
  supersede_parent(kChildId);
  archive_commit_of_child();
  std::erase_if(store_.get_objects(), [](const auto& entry) { return entry.second.empty(); });
  EXPECT_EQ(select_archived_log(store_, "").value_or(LogId{}), kChildId);
  EXPECT_FALSE(check_no_archived_successor(store_, kParentId));
}

TEST_F(BranchSelectionTest, RestoreOfAnEarlierReleaseHidesNoCommitUntilItsLogHasAnObject) {
  const LogPosition fork = std::exchange(end_, create_batch(end_, "later").get_end());
  ASSERT_TRUE(archive_batches(store_, kParentId, fork, {create_batch(fork, "later")}));
  supersede_parent(kChildId);
  expect_fork();
  // The command has failed again, after it selected the marker of its first attempt.
  ASSERT_TRUE(
      write_supersession_mark(store_, kChildId, {Supersession{kChildId, LogId{0xC}}, fork.batch_index}));
  ASSERT_TRUE(write_archive_marker(store_, {LogId{0xC}, ParentLog{kChildId, fork}}));
  expect_fork();
  ASSERT_TRUE(archive_batches(store_, LogId{0xC}, fork, {create_batch(fork, "restored")}));
  EXPECT_EQ(select_archived_log(store_, "").value(), LogId{0xC});
}

TEST(AbandonedMarkerTest, IgnoresEmptyLogOnlyIfAnotherLogOfItsNameHasObjects) {
  MemoryObjectStore store;
  ASSERT_TRUE(write_archive_marker(store, {.log_id = LogId{1}, .log_name = "wallet"}));
  ASSERT_TRUE(write_archive_marker(store, {.log_id = LogId{2}, .log_name = "wallet"}));
  EXPECT_FALSE(select_archived_log(store, ""));
  ASSERT_TRUE(archive_batches(store, LogId{2}, {}, create_sample_log()));
  EXPECT_EQ(select_archived_log(store, "").value_or(LogId{}), LogId{2});
  ASSERT_TRUE(write_archive_marker(store, {.log_id = LogId{3}, .log_name = "bonus"}));
  EXPECT_FALSE(select_archived_log(store, ""));
}

}  // namespace
}  // namespace rwal
