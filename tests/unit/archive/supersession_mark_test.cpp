#include "archive/format/supersession_mark.h"

#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

class ColdMarkStore : public MemoryObjectStore {
 public:
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    if (key.starts_with("supersessions/")) return make_cold_storage_error(key);
    return MemoryObjectStore::read_object(key, offset, size);
  }
  Result<std::optional<uint64_t>> find_cold_object_size(const std::string& key) override {
    return get_objects().at(key).size();
  }
};

TEST(SupersessionMarkTest, ColdMarkCountsAsCancelledOnlyIfItIsTheLastOne) {
  ColdMarkStore store;
  const LogId log_id{7};
  const SupersessionMark mark{Supersession{log_id, LogId{8}}};
  ASSERT_TRUE(write_archive_marker(store, {.log_id = log_id}));
  ASSERT_TRUE(write_supersession_mark(store, log_id, mark));
  ASSERT_TRUE(write_supersession_mark(store, log_id, {}));
  EXPECT_FALSE(read_supersession(store, log_id).value());
  ASSERT_TRUE(write_supersession_mark(store, log_id, mark));
  EXPECT_TRUE(is_in_cold_storage(read_supersession(store, log_id)));
}

TEST(SupersessionMarkTest, RecognizesAColdCancellationOfAnEarlierReleaseByItsSize) {
  ColdMarkStore store;
  const LogId log_id{7};
  ASSERT_TRUE(write_archive_marker(store, {.log_id = log_id}));
  ASSERT_TRUE(write_supersession_mark(store, log_id, {Supersession{log_id, LogId{8}}}));
  ASSERT_TRUE(write_supersession_mark(store, log_id, {}));
  ASSERT_EQ(store.get_objects().erase("supersessions/0000000000000007/0000000001.cancelled"), 1);
  const auto supersession = read_supersession(store, log_id);
  ASSERT_TRUE(supersession);
  EXPECT_FALSE(*supersession);
}

TEST(SupersessionMarkTest, AppendsAMarkAfterTheLossOfAnEarlierOne) {
  MemoryObjectStore store;
  const LogId log_id{7};
  ASSERT_TRUE(write_archive_marker(store, {.log_id = log_id}));
  for (const uint64_t value : {8, 9})
    ASSERT_TRUE(write_supersession_mark(store, log_id, {Supersession{log_id, LogId{value}}}));
  ASSERT_EQ(store.get_objects().erase("supersessions/0000000000000007/0000000000"), 1);
  ASSERT_TRUE(write_supersession_mark(store, log_id, {}));
  EXPECT_FALSE(read_supersession(store, log_id).value());
}

}  // namespace
}  // namespace rwal
