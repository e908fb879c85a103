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
    return check_recorded_objects(live_store_, kLogId, {{get_point(100)}, {}, get_point(100)},
                                  /*uses_threads=*/false, ignore_progress);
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

TEST_F(UnreadableObjectTest, LeavesThePrecedingHistoryRestorable) {
  upload_range(0, 100);
  const ObjectName name = list_names().back();
  failing_store_.unreadable_prefix = name.format_data_key();
  const auto view = find_last_readable_view(failing_store_, kLogId, Lsn{1});
  ASSERT_TRUE(view && *view);
  const ChainPoint head = view->value_or(ArchiveView{}).head;
  EXPECT_EQ(head.get_index(), name.first_batch_index - 1);
  EXPECT_FALSE(list_continuing_objects(failing_store_, kLogId, head).value().completeness);
  ArchiveReader reader(failing_store_, kLogId);
  // The object may become readable, and hold later addresses or node removals.
  EXPECT_EQ(get_error_code(load_last_readable_state(reader, {})), ErrorCode::kIoError);
}

TEST_F(UnreadableObjectTest, SkipsASnapshotOnlyIfAReplayCanReplaceIt) {
  upload_range(0, 100);
  LogState state;
  state.end = get_position(log_, 90);
  ASSERT_TRUE(store_snapshot(store_, kLogId, create_snapshot(state)));
  failing_store_.unreadable_prefix = "00000000000000a1/snapshots/";
  ArchiveReader reader(failing_store_, kLogId);
  EXPECT_TRUE(load_archived_state(reader));
  reader.set_view({get_point(100), {.expired = get_point(10)}});
  EXPECT_EQ(get_error_code(load_archived_state(reader)), ErrorCode::kIoError);
}

}  // namespace
}  // namespace rwal
