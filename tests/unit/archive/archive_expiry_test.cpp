#include "archive/audit/archive_branches.h"
#include "archive/store/forwarding_store.h"
#include "unit/archive/audit_fixture.h"

namespace rwal {
namespace {

class LegalHoldStore : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Result<std::optional<std::string>> find_object_lock(const std::string& key) override {
    return key == held_key ? std::optional<std::string>("a legal hold") : std::nullopt;
  }

  std::string held_key;
};

class ArchiveDeletionTest : public ArchiveAuditTest {
 protected:
  /// Continues the history under a new log_id from within an object, and returns that object.
  ObjectName fork_within_object() {
    upload_range(0, 200);
    ObjectName name = list_objects(store_, log_id_, BatchIndex{100}).value().at(0);
    EXPECT_LT(name.first_batch_index, name.last_batch_index);
    fork_history(name.first_batch_index.value);
    upload_range(name.first_batch_index.value, 300);
    return name;
  }
};

TEST_F(ArchiveDeletionTest, ExpiryDeletesTheObjectWithAForkOnceAllItsTimesHaveExpired) {
  const ObjectName name = fork_within_object();
  ASSERT_TRUE(delete_expired_objects(store_, log_id_, get_point(name.first_batch_index.value + 1)));
  EXPECT_TRUE(store_.get_objects().contains(name.format_data_key()));
  ASSERT_TRUE(delete_expired_objects(store_, log_id_, get_point(250)));
  EXPECT_FALSE(store_.get_objects().contains(name.format_data_key()));
}

TEST_F(ArchiveDeletionTest, ExpiryFindsALockOnEitherKeyOfTheObjectWithAFork) {
  const ObjectName name = fork_within_object();
  LegalHoldStore store(store_);
  for (const std::string& key : {name.format_data_key(), name.format_index_key()}) {
    store.held_key = key;
    EXPECT_EQ(find_first_locked_object(store, log_id_, {}, get_point(name.first_batch_index.value + 1))
                  .value()
                  .value_or(LockedObject{})
                  .name,
              name);
  }
}

TEST_F(ArchiveDeletionTest, AuditAcceptsAnExpiredTokenOnlyOfTheInheritedHistory) {
  upload_range(0, 50);
  const DigestToken inherited = create_token();
  upload_range(50, 100);
  const DigestToken discarded = create_token();
  fork_history(50);
  upload_range(50, 300);
  expire_history(200, /*is_recorded=*/true);
  EXPECT_TRUE(run_audit({inherited, create_token()}));
  EXPECT_EQ(get_error_code(run_audit({discarded, create_token()})), ErrorCode::kTrimmed);
}

TEST_F(ArchiveDeletionTest, PruneDeletesUnindexedObjectsOnlyOfAnotherBranch) {
  upload_range(0, 200);
  const auto upload_without_index = [&] {
    const std::vector<ObjectName> indexed = list_names();
    ASSERT_TRUE(upload_prefix(50, 52));
    for (const ObjectName& name : list_names()) {
      if (std::ranges::count(indexed, name) == 0) store_.get_objects().erase(name.format_index_key());
    }
  };
  upload_without_index();
  const auto own_objects = store_.get_objects();
  const ArchiveView view{get_point(200)};
  log_ = fork_log(log_, 50, 60, 2);
  upload_without_index();
  EXPECT_GT(prune_other_branches(store_, log_id_, view).value(), 0);
  EXPECT_TRUE(store_.get_objects() == own_objects);
}

}  // namespace
}  // namespace rwal
