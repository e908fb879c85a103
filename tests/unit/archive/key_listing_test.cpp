#include "archive/format/archive_snapshot.h"
#include "archive/format/copy_mark.h"
#include "archive/format/fork_mark.h"
#include "archive/format/supersession_mark.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

class KeyListingTest : public ArchiveTest {
 protected:
  /// Adds empty objects before and after each key, and returns their keys.
  std::vector<std::string> add_foreign_keys() {
    std::vector<std::string> keys;
    for (const auto& [key, bytes] : store_.get_objects()) {
      const std::string directory = key.substr(0, key.rfind('/') + 1);
      keys.insert(keys.end(), {directory, directory + "0", key + ".bak", directory + "readme"});
    }
    for (const std::string& key : keys) store_.get_objects()[key] = "";
    return keys;
  }
};

TEST_F(KeyListingTest, ForeignKeyDoesNotCancelSupersession) {
  ASSERT_TRUE(write_supersession_mark(store_, log_id_, {Supersession{log_id_, log_id_ + 1, "restored"}}));
  add_foreign_keys();
  EXPECT_TRUE(read_supersession(store_, log_id_).value());
  ASSERT_TRUE(write_supersession_mark(store_, log_id_, {}));
  EXPECT_FALSE(read_supersession(store_, log_id_).value());
}

TEST_F(KeyListingTest, ForeignKeysChangeNoListingAndAreNotDeleted) {
  upload_range(0, 300);
  ASSERT_TRUE(write_fork_mark(store_, log_id_, BatchIndex{7}));
  ASSERT_TRUE(write_copy_mark(store_, log_id_, {BatchIndex{9}, Lsn{120}}));
  ASSERT_TRUE(
      store_snapshot(store_, log_id_, {get_position(log_, 20), {}, SharedBytes(std::string("state"))}));
  const std::vector<ObjectName> expected_names = list_names();
  const std::vector<std::string> foreign_keys = add_foreign_keys();
  EXPECT_EQ(list_names(), expected_names);
  EXPECT_EQ(list_archive_markers(store_).value().size(), 1);
  EXPECT_EQ(read_fork_mark(store_, log_id_).value(), BatchIndex{7});
  EXPECT_EQ(read_copy_mark(store_, log_id_).value().lsn, Lsn{120});
  ASSERT_TRUE(delete_fork_marks(store_, log_id_));
  ASSERT_TRUE(delete_snapshots_through(store_, log_id_, BatchIndex{300}));
  for (const std::string& key : foreign_keys) EXPECT_TRUE(store_.get_objects().contains(key)) << key;
}

}  // namespace
}  // namespace rwal
