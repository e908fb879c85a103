#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// A restarted member of a log with an archive.
class RecordMonitorTest : public testing::Test, public NullEnvironment {
 protected:
  void SetUp() override { monitor_.handle_tick(); }

  const ReplicaOptions options_{.log_id = LogId{7}, .node = "n1", .has_archive = true};
  ReplicaComponents node_{options_, {*this, *this, *this, *this}};
  RecordMonitor monitor_{options_,    node_.now,       *this, *this, node_.problems, node_.log.get_state(),
                         node_.peers, node_.replicator};
  EpochRecord record_{
      .log_id = LogId{7}, .reserved_epoch = Epoch{2}, .active = ActiveEpoch{.epoch = Epoch{2}}};
  const std::optional<Supersession> mark_ = Supersession{LogId{7}, LogId{8}, "restored"};
};

TEST_F(RecordMonitorTest, LaterActiveEpochOfTheSameLogFencesTheNode) {
  node_.replicator.start_at_fence(Epoch{1});
  EpochRecord foreign_record = record_;
  foreign_record.log_id = LogId{8};
  monitor_.handle_check_result(MetadataReply{foreign_record});
  EXPECT_EQ(node_.replicator.get_fence(), Epoch{1});
  monitor_.handle_check_result(MetadataReply{record_});
  EXPECT_EQ(node_.replicator.get_fence(), Epoch{2});
}

TEST_F(RecordMonitorTest, MarkInAnOutdatedRecordStopsTheNodeOnlyIfTheArchiveHasItToo) {
  node_.replicator.start_at_fence(Epoch{3});
  node_.replicator.learn_active_epoch(ActiveEpoch{.epoch = Epoch{3}});
  monitor_.handle_archive_mark_result(std::nullopt);
  monitor_.handle_check_result(MetadataReply{record_});
  monitor_.check_record();

  record_.supersessions = {*mark_};
  monitor_.handle_check_result(MetadataReply{record_});
  EXPECT_TRUE(node_.replicator.is_running());
  monitor_.handle_archive_mark_result(mark_);
  monitor_.handle_check_result(MetadataReply{record_});
  EXPECT_FALSE(node_.replicator.is_running());
}

TEST_F(RecordMonitorTest, OnlyAStartedMemberWithAnArchiveReplacesTheOwnReadOfTheMark) {
  record_.active.value().standbys = {{"n2", 1}};
  const auto send_heartbeat = [&](ConnectionId connection, const std::string& node, Role role,
                                  const std::string& url, const std::string& skips_mark = "false") {
    PeerHello hello{
        .log_id = LogId{7}, .sender = {node, 3}, .receiver = "n1", .shared_settings = {{"archive_url", url}}};
    if (!skips_mark.empty()) hello.shared_settings["allow_start_without_archive"] = skips_mark;
    EXPECT_TRUE(node_.peers.handle_hello(connection, hello));
    node_.peers.handle_heartbeat(connection, hello, {.role = role, .active = record_.active});
  };
  send_heartbeat(30, "n3", Role::kSpare, "s3://archive");
  send_heartbeat(20, "n2", Role::kStopped, "s3://archive");
  EXPECT_TRUE(monitor_.is_archive_mark_unknown());
  send_heartbeat(20, "n2", Role::kSpare, "");
  EXPECT_TRUE(monitor_.is_archive_mark_unknown());
  // Release 0.3 lacks the setting.
  for (const char* skips_mark : {"", "true"}) {
    send_heartbeat(20, "n2", Role::kSpare, "s3://archive", skips_mark);
    EXPECT_TRUE(monitor_.is_archive_mark_unknown());
  }
  send_heartbeat(20, "n2", Role::kSpare, "s3://archive");
  EXPECT_FALSE(monitor_.is_archive_mark_unknown());
}

TEST_F(RecordMonitorTest, MarkThatWasUnreadableAtTheStartStopsTheNode) {
  monitor_.handle_archive_mark_result(make_error({ErrorCode::kUnavailable, "outage"}));
  node_.replicator.start_at_fence(Epoch{2});
  monitor_.handle_archive_mark_result(mark_);
  EXPECT_EQ(node_.replicator.get_role(), Role::kStopped);
}

}  // namespace
}  // namespace rwal
