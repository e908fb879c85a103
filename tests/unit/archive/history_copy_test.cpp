#include "archive/upload/history_copy.h"

#include <filesystem>
#include <fstream>

#include "archive/format/archive_snapshot.h"
#include "archive/upload/store_check.h"
#include "support/temporary_directory.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

/// One write reaches an empty mount point.
class RemountedStore : public MemoryObjectStore {
 public:
  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return puts_until_unmount-- == 0 ? Result<void>() : MemoryObjectStore::put_object(key, bytes);
  }
  [[nodiscard]] bool can_be_unmounted() const override { return true; }

  int64_t puts_until_unmount = -1;
};

class HistoryCopyTest : public ArchiveTest {
 protected:
  static constexpr LogId kCopyId{0xc0};
  static constexpr size_t kInheritedCount = 280;

  HistoryCopyTest() { options_.object_bytes = kKiB; }

  /// Replaces the content of the directory `name` with that of `store`, and returns its URL.
  std::string export_store(MemoryObjectStore& store, const std::string& name = "source") {
    const std::filesystem::path root = directory_.get_path() / name;
    std::filesystem::remove_all(root);
    for (const auto& [key, bytes] : store.get_objects()) {
      std::filesystem::create_directories((root / key).parent_path());
      std::ofstream(root / key) << bytes;
    }
    return "file://" + root.string();
  }

  ParentLog create_parent(LogId log_id, std::string url) {
    return {log_id, get_position(log_, kInheritedCount), std::move(url),
            ArchiveView{get_point(kInheritedCount)}};
  }

  void create_copy(bool shares_history = false) {
    ParentLog parent = create_parent(log_id_, export_store(store_));
    parent.shares_history = shares_history;
    copy_.get_objects().clear();
    ASSERT_TRUE(write_archive_marker(copy_, {kCopyId, parent}));
  }

  /// Runs jobs until the copy is complete, or until a pass over the history has ended with an error.
  static HistoryCopyProgress run_copy_pass(ObjectStore& store, LogId log_id, BatchIndex expired_index = {}) {
    HistoryCopyJob job{.copies_objects = true, .expired_index = expired_index};
    for (;;) {
      HistoryCopyProgress progress = copy_inherited_history(store, log_id, job, false).value();
      const bool has_failed = progress.error || job.resume_index != BatchIndex{};
      if (progress.ownership != HistoryOwnership::kCopying ||
          (has_failed && progress.resume_index == BatchIndex{}))
        return progress;
      job.resume_index = progress.resume_index;
    }
  }

  bool is_batch_readable(ArchiveReader& reader, BatchIndex index) {
    const auto batches = reader.read_batches({index});
    return batches && batches->front().get_bytes().view() == log_.at(index.value - 1).get_bytes().view();
  }

  void expect_history_without_source(ArchiveReader reader) {
    for (const char* name : {"source", "copy"}) std::filesystem::remove_all(directory_.get_path() / name);
    for (uint64_t index = 1; index <= kInheritedCount; ++index)
      ASSERT_TRUE(is_batch_readable(reader, {index})) << index;
  }

  TemporaryDirectory directory_;
  InstrumentedStore copy_;
};

TEST_F(HistoryCopyTest, CopiesObjectsAndSnapshotsOfAllAncestors) {
  upload_range(0, 150);
  ASSERT_TRUE(
      store_snapshot(store_, log_id_, {get_position(log_, 20), {}, SharedBytes(std::string("state"))}));
  fork_history(100);
  upload_range(100, 300);
  create_copy();
  ArchiveReader earlier_reader(copy_, kCopyId);
  ASSERT_TRUE(is_batch_readable(earlier_reader, {1}));
  ASSERT_EQ(run_copy_pass(copy_, kCopyId).ownership, HistoryOwnership::kOwned);
  expect_history_without_source(earlier_reader);
  expect_history_without_source({copy_, kCopyId});
  EXPECT_TRUE(ArchiveReader(copy_, kCopyId).find_snapshot({50}).value());
  EXPECT_EQ(list_archive_markers(copy_).value().size(), 1);
}

TEST_F(HistoryCopyTest, ResumesAfterAFailureOfAnyWrite) {
  upload_range(0, 300);
  create_copy();
  const auto initial_objects = copy_.get_objects();
  for (int64_t put_count = 0; copy_.puts_until_failure < 0; ++put_count) {
    copy_.get_objects() = initial_objects;
    copy_.puts_until_failure = put_count;
    const bool is_complete = run_copy_pass(copy_, kCopyId).ownership == HistoryOwnership::kOwned;
    ASSERT_EQ(is_complete, copy_.puts_until_failure >= 0) << put_count;
    ASSERT_EQ(run_copy_pass(copy_, kCopyId).ownership, HistoryOwnership::kOwned);
    for (const ObjectName& name : list_names())
      ASSERT_EQ(copy_.get_objects().contains(name.format_data_key()),
                name.first_batch_index.value <= kInheritedCount);
  }
}

TEST_F(HistoryCopyTest, CopiesEverythingAroundADamagedObjectAndStaysIncomplete) {
  upload_range(0, 300);
  const ObjectName damaged = list_names().at(5);
  store_.get_objects().at(damaged.format_data_key()).back() ^= 1;
  create_copy();
  const HistoryCopyProgress progress = run_copy_pass(copy_, kCopyId);
  EXPECT_EQ(progress.ownership, HistoryOwnership::kCopying);
  EXPECT_EQ(progress.copied_lsn, damaged.first_lsn - 1);

  for (const ObjectName& name : list_names()) ASSERT_TRUE(store_.delete_object(name.format_data_key()));
  export_store(store_);
  ArchiveReader reader(copy_, kCopyId);
  for (BatchIndex index{1}; index.value <= kInheritedCount; index = index + 1)
    ASSERT_EQ(is_batch_readable(reader, index),
              index < damaged.first_batch_index || index > damaged.last_batch_index)
        << index.value;
  EXPECT_EQ(run_copy_pass(copy_, kCopyId, damaged.last_batch_index).ownership, HistoryOwnership::kOwned);
}

TEST_F(HistoryCopyTest, CopiesNothingForASharingCopyAndEverythingForACopyOfIt) {
  upload_range(0, 300);
  create_copy(/*shares_history=*/true);
  EXPECT_EQ(run_copy_pass(copy_, kCopyId).ownership, HistoryOwnership::kShared);
  EXPECT_EQ(copy_.get_objects().size(), 1);
  MemoryObjectStore second_copy;
  ASSERT_TRUE(
      write_archive_marker(second_copy, {kCopyId + 1, create_parent(kCopyId, export_store(copy_, "copy"))}));
  ASSERT_EQ(run_copy_pass(second_copy, kCopyId + 1).ownership, HistoryOwnership::kOwned);
  expect_history_without_source({second_copy, kCopyId + 1});
}

TEST_F(HistoryCopyTest, RepeatsAWriteToAnEmptyMountPoint) {
  upload_range(0, 300);
  create_copy();
  RemountedStore store;
  store.get_objects() = copy_.get_objects();
  store.puts_until_unmount = 4;
  EXPECT_EQ(run_copy_pass(store, kCopyId).ownership, HistoryOwnership::kCopying);
  ASSERT_EQ(run_copy_pass(store, kCopyId).ownership, HistoryOwnership::kOwned);
  expect_history_without_source({store, kCopyId});
}

TEST_F(HistoryCopyTest, StoreOfACopyIsNotTheArchiveOfItsSource) {
  upload_range(0, 300);
  create_copy();
  ASSERT_EQ(run_copy_pass(copy_, kCopyId).ownership, HistoryOwnership::kOwned);
  store_.get_objects() = copy_.get_objects();
  EXPECT_EQ(get_error_code(check_store(store_, kLogId, {{get_point(100)}})), ErrorCode::kLogMismatch);
  EXPECT_EQ(get_error_code(upload_prefix(100, 300)), ErrorCode::kLogMismatch);
}

TEST_F(HistoryCopyTest, ColdMarkerDoesNotCountAsOwnership) {
  upload_range(0, 300);
  create_copy(/*shares_history=*/true);
  copy_.cold_keys.insert(copy_.get_objects().begin()->first);
  EXPECT_EQ(run_copy_pass(copy_, kCopyId).ownership, HistoryOwnership::kUnknown);
}

TEST_F(HistoryCopyTest, IsContinuedByARecoveredCopy) {
  upload_range(0, 300);
  create_copy();
  ASSERT_TRUE(write_archive_marker(copy_, {kCopyId + 1, create_parent(kCopyId, "")}));
  ASSERT_EQ(run_copy_pass(copy_, kCopyId + 1).ownership, HistoryOwnership::kOwned);
  expect_history_without_source({copy_, kCopyId + 1});
}

}  // namespace
}  // namespace rwal
