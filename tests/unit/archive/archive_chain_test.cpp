#include "archive/audit/archive_branches.h"
#include "archive/format/archive_snapshot.h"
#include "archive/upload/recycling_check.h"
#include "archive/upload/store_check.h"
#include "support/temporary_directory.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

class ArchiveChainTest : public ArchiveTest {
 protected:
  /// Uploads a branch that differs after batch 50, as a copied cluster does. Returns its view.
  ArchiveView upload_copy(size_t batch_count) {
    const Log original = std::exchange(log_, fork_log(log_, 50, batch_count, 2));
    upload_range(50, batch_count);
    const ArchiveView view{get_point(batch_count)};
    log_ = original;
    return view;
  }

  StoreCheck run_check(size_t trimmed_count, size_t archived_count,
                       std::optional<BatchIndex> suspect_index = {}) {
    return check_store(store_, log_id_,
                       {{get_point(archived_count)}, get_position(log_, trimmed_count), suspect_index})
        .value();
  }

  /// Returns the batch that the check before recycling misses, which the check of the store must confirm.
  std::optional<BatchIndex> find_missing_index(size_t trimmed_count, size_t archived_count) {
    const RecyclingCheckJob job{
        {get_point(archived_count)}, get_position(log_, trimmed_count), get_point(archived_count)};
    const auto index =
        check_recorded_objects(store_, log_id_, job, workers_, ignore_progress).value().missing_index;
    EXPECT_EQ(run_check(trimmed_count, archived_count, index).missing_live_index, index);
    return index;
  }

  bool is_own_batch_served(ArchiveReader& reader, size_t index) {
    const auto batches = reader.read_batches({BatchIndex{index}});
    return batches && batches->front().get_bytes().view() == log_.at(index - 1).get_bytes().view();
  }
};

TEST_F(ArchiveChainTest, ServesOnlyItsOwnBranchAndReportsTheOtherInEitherOrder) {
  for (const auto& [is_copy_first, copy_count] :
       {std::pair(true, 52), {true, 300}, {false, 52}, {false, 300}}) {
    reset_store();
    upload_range(0, 50);
    if (is_copy_first) upload_copy(copy_count);
    EXPECT_FALSE(run_check(0, 50).has_other_branch);
    upload_range(50, 200);
    if (!is_copy_first) upload_copy(copy_count);
    EXPECT_TRUE(run_check(0, 200).has_other_branch);
    ArchiveReader reader = create_node_reader(200);
    for (size_t index = 1; index <= 200; ++index) ASSERT_TRUE(is_own_batch_served(reader, index)) << index;
    EXPECT_EQ(get_error_code(read_batch(BatchIndex{51})), ErrorCode::kLogMismatch);
  }
}

TEST_F(ArchiveChainTest, DoesNotServeTheOtherBranchIfOnlyThatIsInTheStore) {
  upload_range(0, 50);
  upload_copy(100);
  upload_range(150, 200);
  EXPECT_EQ(get_error_code(create_node_reader(200).read_batches({BatchIndex{60}})), ErrorCode::kCorruption);
  EXPECT_EQ(run_check(150, 200).lost_lsn, get_position(log_, 150).lsn);
}

TEST_F(ArchiveChainTest, SelectsABranchByItsTokenAndPrunesTheOther) {
  upload_range(0, 50);
  const ArchiveView copy = upload_copy(300);
  upload_range(50, 61);
  upload_range(50, 200);
  const ArchiveView original{get_point(200)};
  EXPECT_EQ(list_archive_branches(store_, log_id_).value(), std::vector({copy, original}));

  ArchiveReader reader(store_, log_id_);
  ArchiveReader shared_prefix = create_node_reader(50);
  EXPECT_EQ(get_error_code(select_archive_branch(reader, create_digest_token(shared_prefix).value())),
            ErrorCode::kLogMismatch);
  ArchiveReader own_prefix = create_node_reader(61);
  ASSERT_TRUE(select_archive_branch(reader, create_digest_token(own_prefix).value()));
  EXPECT_EQ(reader.get_view().value(), original);

  EXPECT_GT(prune_other_branches(store_, log_id_, {get_point(61)}).value(), 0);
  expect_history(200);
}

TEST_F(ArchiveChainTest, LosesOnlyTheBatchesOfALostObject) {
  options_.object_bytes = 2 * kKiB;
  upload_range(0, 300);
  std::vector<ObjectName> names = list_names();
  names.pop_back();
  for (const auto objects = store_.get_objects(); const ObjectName& lost : names) {
    ASSERT_TRUE(delete_object_and_index_entry(store_, lost));
    ArchiveReader reader = create_node_reader(300);
    EXPECT_EQ(get_error_code(reader.read_batches({lost.last_batch_index})), ErrorCode::kCorruption);
    for (const ObjectName& name : names)
      ASSERT_EQ(is_own_batch_served(reader, name.last_batch_index.value), name != lost)
          << lost.format_data_key();
    store_.get_objects() = objects;
  }
}

TEST_F(ArchiveChainTest, LastIndexEntryEndsACompleteChainIfEarlierEntriesWereNotWritten) {
  upload_range(0, 300);
  auto& objects = store_.get_objects();
  const auto last_entry = std::prev(objects.lower_bound("00000000000000a1/index0"));
  objects.erase(std::prev(last_entry, 5), last_entry);
  expect_history(300);
}

TEST_F(ArchiveChainTest, CheckFindsAMissingLiveObjectAmongObjectsInColdStorage) {
  upload_range(0, 100);
  for (const auto& [key, bytes] : store_.get_objects()) store_.cold_keys.insert(key);
  upload_range(100, 300);
  EXPECT_EQ(find_missing_index(0, 300), std::nullopt);
  EXPECT_THAT(create_node_reader(300).read_batches({BatchIndex{1}}).error().message,
              testing::HasSubstr(list_names().front().format_data_key()));
  for (const uint64_t index : {50, 200}) {
    const ObjectName lost = list_objects(store_, log_id_, BatchIndex{index}).value().at(0);
    ASSERT_TRUE(store_.delete_object(lost.format_data_key()));
    EXPECT_EQ(find_missing_index(0, 300), lost.last_batch_index);
  }
}

TEST_F(ArchiveChainTest, ReadsTheWholeHistoryAfterARestoreFromColdStorage) {
  upload_range(0, 100);
  for (const auto& [key, bytes] : store_.get_objects()) store_.cold_keys.insert(key);
  upload_range(100, 300);
  store_.cold_keys.clear();
  expect_history(300);
}

TEST_F(ArchiveChainTest, UploadsADamagedObjectAgainUnderAnotherKey) {
  upload_range(0, 100);
  find_first_object()->second.back() ^= 1;
  ASSERT_EQ(get_error_code(verify_range(0, 100)), ErrorCode::kCorruption);
  upload_range(0, 100);
  expect_history(100);
}

TEST_F(ArchiveChainTest, CheckFindsLiveBatchesThatTheStoreLacks) {
  upload_range(0, 100);
  upload_range(100, 300);
  EXPECT_EQ(find_missing_index(100, 300), std::nullopt);
  const ObjectName lost = list_objects(store_, log_id_, BatchIndex{200}).value().at(0);
  ASSERT_TRUE(delete_object_and_index_entry(store_, lost));
  EXPECT_EQ(find_missing_index(100, 300), lost.last_batch_index);
  reset_store();
  EXPECT_EQ(run_check(100, 300).missing_live_index, BatchIndex{101});
}

TEST_F(ArchiveChainTest, DamagedUploadDoesNotHideTheLossOfAnOverlappingObject) {
  ASSERT_TRUE(upload_prefix(0, 3));
  ASSERT_EQ(list_names().size(), 1);
  find_first_object()->second.back() ^= 1;
  auto damaged_upload = store_.get_objects();
  reset_store();
  upload_range(0, 2);
  upload_range(2, 3);
  const ObjectName lost = list_names().back();
  store_.get_objects().merge(damaged_upload);
  EXPECT_EQ(find_missing_index(0, 3), std::nullopt);
  ASSERT_TRUE(delete_object_and_index_entry(store_, lost));
  EXPECT_NE(find_missing_index(0, 3), std::nullopt);
}

TEST_F(ArchiveChainTest, CheckFindsDamageBehindAnIntactHeader) {
  upload_range(0, 300);
  for (const ObjectName& name : list_names()) {
    char& last_byte = store_.get_objects().at(name.format_data_key()).back();
    last_byte ^= 1;
    EXPECT_EQ(find_missing_index(0, 300), name.last_batch_index);
    last_byte ^= 1;
  }
  EXPECT_EQ(find_missing_index(0, 300), std::nullopt);
}

TEST_F(ArchiveChainTest, CheckFindsOtherBatchWithValidChecksumsUnderTheRecordedDigest) {
  const auto create_batch = [](const std::string& consumer) {
    BatchBuilder builder;
    builder.add_control_record(CheckpointRecord{.consumer = consumer});
    return builder.build(LogPosition{}, Epoch{1}, {}, get_batch_time(1));
  };
  log_ = {create_batch("first")};
  upload_range(0, 1);
  VerifiedObjects verified;
  ASSERT_TRUE(
      verify_archive_range(store_, log_id_, {get_point(0), get_point(1)}, ignore_progress, &verified));
  std::string& bytes = store_.get_objects().at(list_names().at(0).format_data_key());
  ObjectHeader header = decode_object_header(bytes).value();
  const Log other_log{create_batch("other")};
  header.chunks.back().end.position = other_log.back().get_end();
  bytes = encode_object(header, other_log);
  EXPECT_EQ(find_missing_index(0, 1), BatchIndex{1});
  const auto check = check_recorded_objects(store_, log_id_, {{get_point(1)}, {}, get_point(1)}, own_thread_,
                                            ignore_progress, &verified);
  EXPECT_EQ(check.value().missing_index, BatchIndex{1});
}

TEST_F(ArchiveChainTest, CheckOfVerifiedObjectsStillComparesEveryByte) {
  upload_range(0, 300);
  VerifiedObjects verified;
  ASSERT_TRUE(
      verify_archive_range(store_, log_id_, {get_point(0), get_point(300)}, ignore_progress, &verified));
  const auto check_objects = [&] {
    return check_recorded_objects(store_, log_id_, {{get_point(300)}, {}, get_point(300)}, own_thread_,
                                  ignore_progress, &verified)
        .value()
        .missing_index;
  };
  const std::vector<ObjectName> names = list_names();
  store_.request_count = 0;
  EXPECT_EQ(check_objects(), std::nullopt);
  EXPECT_LE(store_.request_count, names.size() + 2);
  for (const ObjectName& name : names) {
    ASSERT_TRUE(verified.find_object(name));
    std::string& bytes = store_.get_objects().at(name.format_data_key());
    for (const size_t offset : {size_t{20}, bytes.size() / 2, bytes.size() - 1}) {
      bytes[offset] ^= 1;
      EXPECT_EQ(check_objects(), name.last_batch_index) << offset;
      bytes[offset] ^= 1;
    }
  }
  ASSERT_TRUE(store_.delete_object(names.back().format_data_key()));
  EXPECT_EQ(check_objects(), BatchIndex{300});
}

TEST_F(ArchiveChainTest, CheckRequestsEachIntactObjectOnce) {
  upload_range(0, 300);
  const size_t object_count = list_names().size();
  store_.request_count = 0;
  ASSERT_TRUE(check_recorded_objects(store_, log_id_, {{get_point(300)}, {}, get_point(300)}, own_thread_,
                                     ignore_progress));
  EXPECT_LE(store_.request_count, object_count + 2);
}

TEST_F(ArchiveChainTest, FindsASecondUploadThatMergesManySmallObjects) {
  options_.object_bytes = 16 * kMiB;
  for (size_t count = 0; count < 300; ++count) upload_range(count, count + 1);
  ASSERT_TRUE(store_.delete_object(list_names().at(2).format_data_key()));
  upload_range(2, 290);
  ArchiveReader reader = create_node_reader(300);
  EXPECT_TRUE(is_own_batch_served(reader, 3));
  EXPECT_EQ(find_missing_index(0, 100), std::nullopt);
}

TEST_F(ArchiveChainTest, FindsTheFirstBatchOfEachTime) {
  upload_range(0, 300);
  ArchiveReader reader(store_, log_id_);
  const auto find_index = [&](auto... arguments) {
    return reader.find_batch_at_time(arguments...).value().value_or(Batch()).get_index().value;
  };
  for (size_t index = 3; index <= 300; index += 3) {
    ASSERT_EQ(find_index(get_batch_time(index)), index);
    ASSERT_EQ(find_index(get_batch_time(index) - Duration(1)), index);
  }
  EXPECT_EQ(find_index(Duration(1)), 1);
  EXPECT_EQ(find_index(get_batch_time(303)), 0);
  EXPECT_EQ(find_index(get_batch_time(3), BatchIndex{100}, BatchIndex{200}), 100);
  EXPECT_EQ(find_index(get_batch_time(210), BatchIndex{100}, BatchIndex{200}), 0);
}

TEST_F(ArchiveChainTest, ReportsATimeInAGapAsTrimmed) {
  is_in_gap_ = [](size_t index) { return index > 100 && index <= 200; };
  upload_range(0, 100);
  upload_range(200, 300);
  EXPECT_EQ(get_error_code(ArchiveReader(store_, log_id_).find_batch_at_time(get_batch_time(150))),
            ErrorCode::kTrimmed);
}

TEST_F(ArchiveChainTest, NeedsALogarithmicNumberOfRequestsToFindATime) {
  options_ = {.object_bytes = 1, .max_object_count = SIZE_MAX};
  for (const size_t exponent : {7, 10}) {
    const size_t object_count = size_t{1} << exponent;
    reset_store();
    log_ = fork_log({}, 0, object_count, 1);
    ASSERT_EQ(upload_prefix(0, object_count).value().batch_index.value, object_count);
    for (size_t index = 1; index < object_count; index += object_count / 16 + 1) {
      store_.request_count = 0;
      ASSERT_TRUE(ArchiveReader(store_, log_id_).find_batch_at_time(get_batch_time(index)).value());
      // For each bit, two requests find the head and two follow a link. The rest are markers and the chunk.
      EXPECT_LE(store_.request_count, 4 * exponent + 8);
    }
  }
}

TEST_F(ArchiveChainTest, SelectsTheLastIntactSnapshotOfItsOwnHistory) {
  upload_range(0, 200);
  const auto store_at = [&](const LogPosition& position, const std::string& state) {
    ASSERT_TRUE(store_snapshot(store_, log_id_, {position, {}, SharedBytes(state)}));
  };
  store_at(get_position(log_, 190), "damaged");
  store_.get_objects().lower_bound("00000000000000a1/snapshots/")->second.at(30) ^= 1;
  store_at(get_position(log_, 50), "early");
  store_at(get_position(log_, 150), "late");
  store_at(get_position(fork_log(log_, 100, 180, 2), 180), "other branch");
  store_at(get_position(log_, 250), "not archived");
  const auto find_state = [&](uint64_t max_index) {
    return std::string(
        ArchiveReader(store_, log_id_).find_snapshot({max_index}).value().value_or(Snapshot{}).state.view());
  };
  EXPECT_EQ(find_state(300), "late");
  EXPECT_EQ(find_state(149), "early");
  EXPECT_EQ(find_state(49), "");
  fork_history(100);
  EXPECT_EQ(find_state(300), "early");
}

TEST_F(ArchiveChainTest, ReadsInheritedHistoryFromTheSourceStore) {
  upload_range(0, 20);
  const TemporaryDirectory directory;
  const std::string url = "file://" + directory.get_path().string();
  const auto source = open_object_store(url, false).value();
  for (const auto& [key, bytes] : std::exchange(store_.get_objects(), {}))
    ASSERT_TRUE(source->put_object(key, bytes));
  const ArchiveView view = ArchiveReader(*source, kLogId).get_view_at(BatchIndex{15}).value();
  log_id_ = LogId{2};
  ASSERT_TRUE(write_archive_marker(store_, {log_id_, ParentLog{kLogId, view.head.position, url, view}}));
  log_ = fork_log(log_, 15, 30, 2);
  upload_range(15, 30);
  expect_history(30);
}

}  // namespace
}  // namespace rwal
