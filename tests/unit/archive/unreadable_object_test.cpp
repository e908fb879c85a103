#include "archive/format/archive_head.h"
#include "archive/format/archive_snapshot.h"
#include "archive/upload/recycling_check.h"
#include "archive/upload/unreadable_object_store.h"
#include "recovery/archived_state.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

/// Fails each download of a key that starts with `unreadable_prefix`.
class FailingDiskStore final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    if (key.starts_with(unreadable_prefix)) return make_unreadable_object_error({ErrorCode::kIoError, key});
    return ForwardingStore::read_object(key, offset, size);
  }
  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    RWAL_RETURN_IF_ERROR(read_object(key, 0, 1));
    return ForwardingStore::stream_object(key, sink);
  }

  std::string unreadable_prefix;
};

class UnreadableObjectTest : public ArchiveTest {
 protected:
  Result<RecyclingCheck> check_objects() {
    return check_recorded_objects(live_store_, kLogId, {{get_point(100)}, {}, get_point(100)}, own_thread_,
                                  ignore_progress);
  }

  FailingDiskStore failing_store_{store_};
  UnreadableObjectStore live_store_{failing_store_, kLogId};
};

TEST_F(UnreadableObjectTest, IsMissingOnlyWhileOtherObjectsAreReadable) {
  upload_range(0, 100);
  const ObjectName name = list_names().at(1);
  failing_store_.unreadable_prefix = name.format_data_key();
  EXPECT_EQ(check_objects().value().missing_index, name.last_batch_index);
  failing_store_.unreadable_prefix = format_key_prefix(kLogId, Lsn{});
  EXPECT_EQ(get_error_code(check_objects()), ErrorCode::kIoError);
}

TEST_F(UnreadableObjectTest, IsNoLossForAReaderWhichUsesASecondUpload) {
  upload_range(0, 100);
  const ObjectName name = list_names().at(1);
  failing_store_.unreadable_prefix = name.format_data_key();
  const auto read_last_batch = [&] {
    return ArchiveReader(failing_store_, kLogId).read_batches({name.last_batch_index});
  };
  EXPECT_EQ(get_error_code(read_last_batch()), ErrorCode::kIoError);
  ObjectName second = name;
  second.suffix.replace(second.suffix.size() - 8, 8, "ffffffff");
  store_.get_objects()[second.format_data_key()] = store_.get_objects().at(name.format_data_key());
  ASSERT_TRUE(store_index_entry(store_, second));
  EXPECT_TRUE(read_last_batch());
  EXPECT_FALSE(check_objects().value().missing_index);
}

/// The object may become readable, and hold later addresses or node removals.
TEST_F(UnreadableObjectTest, DoesNotEndTheHistoryOfARestore) {
  upload_range(0, 100);
  failing_store_.unreadable_prefix = list_names().back().format_data_key();
  EXPECT_EQ(get_error_code(find_last_readable_view(failing_store_, kLogId, Lsn{1})), ErrorCode::kIoError);
  ArchiveReader reader(failing_store_, kLogId);
  EXPECT_EQ(get_error_code(load_last_readable_state(reader, {})), ErrorCode::kIoError);
}

TEST_F(UnreadableObjectTest, IsMissingForARecoveredLogWhichContinuesToUpload) {
  upload_range(0, 100);
  const ObjectName name = list_names().back();
  failing_store_.unreadable_prefix = name.format_data_key();
  fork_history(100);
  const RecyclingCheckJob check{{get_point(100)}, {}, get_point(100)};
  UnreadableObjectStore recovered_store(failing_store_, log_id_);
  const auto result = check_recorded_objects(recovered_store, log_id_, check, own_thread_, ignore_progress);
  ASSERT_TRUE(result);
  EXPECT_EQ(result->missing_index, name.last_batch_index);
  const UploadJob upload{
      get_point(100), get_position(log_, 100), get_position(log_, 101), {}, {log_.at(100)}};
  EXPECT_TRUE(prepare_object(failing_store_, log_id_, upload, {}, kObjectBytes));
}

/// Only a snapshot holds the node removals that an earlier restore has kept.
TEST_F(UnreadableObjectTest, ReplayDoesNotReplaceASnapshot) {
  upload_range(0, 100);
  LogState state;
  state.end = get_position(log_, 90);
  ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(state)));
  failing_store_.unreadable_prefix = "00000000000000a1/snapshots/";
  ArchiveReader reader(failing_store_, kLogId);
  EXPECT_EQ(get_error_code(load_archived_state(reader)), ErrorCode::kIoError);
}

}  // namespace
}  // namespace rwal
