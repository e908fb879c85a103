#include "node/removal_check.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class RemovalCheckTest : public testing::Test {
 protected:
  [[nodiscard]] bool can_remove(const std::string& node) const {
    return check_removal_record(MetadataReply{record_}, known_, node).has_value();
  }

  EpochRecord record_{LogId{7}, Epoch{5}, ActiveEpoch{Epoch{5}, BatchIndex{1}, {"n1", 1}, {{"n2", 2}}}};
  KnownEpochs known_{LogId{7}, Epoch{4}, Epoch{4}};
};

TEST_F(RemovalCheckTest, KeepsTheMembersOfTheActiveEpoch) {
  EXPECT_FALSE(can_remove("n1"));
  EXPECT_FALSE(can_remove("n2"));
  EXPECT_TRUE(can_remove("n3"));
}

TEST_F(RemovalCheckTest, KeepsAReplicaWhileALaterEpochIsReserved) {
  record_.reserved_epoch = Epoch{6};
  EXPECT_FALSE(can_remove("n3"));
}

TEST_F(RemovalCheckTest, KeepsAReplicaWhileTheLogHasFewerThanTwoMembers) {
  record_.active->standbys.clear();
  EXPECT_FALSE(can_remove("n3"));
  record_.active.reset();
  known_.active_epoch = {};
  EXPECT_FALSE(can_remove("n3"));
}

TEST_F(RemovalCheckTest, KeepsAReplicaThatHasSeenALaterEpochThanEtcd) {
  known_.reserved_epoch = Epoch{6};
  EXPECT_FALSE(can_remove("n3"));
}

TEST_F(RemovalCheckTest, KeepsAReplicaIfTheRecordIsMissingOrOfAnotherLog) {
  EXPECT_FALSE(check_removal_record(make_error(ErrorCode::kNotFound, "no key"), known_, "n3"));
  record_.log_id = LogId{8};
  EXPECT_FALSE(can_remove("n3"));
}

}  // namespace
}  // namespace rwal
