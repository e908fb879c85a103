#include "recovery/node_survey.h"

#include <gmock/gmock.h>

#include "support/error_code.h"

namespace rwal {
namespace {

constexpr LogId kSurveyedLogId{7};

NodeProbe create_silent_probe(const std::string& node) { return {{node}, make_error(Error{})}; }
NodeProbe create_refused_probe(const std::string& node) { return {{node}, make_error(Error{}), true}; }

ActiveEpoch create_epoch(uint64_t epoch, uint64_t incarnation) {
  return {Epoch{epoch}, BatchIndex{10 * epoch}, {"n1", incarnation}, {{"n2", incarnation}}};
}

NodeProbe create_probe(const std::string& node, Role role, uint64_t epoch, LogId log_id = kSurveyedLogId) {
  NodeStatus status{.node = node, .log_id = log_id, .role = role, .nodes = {{node, node + ":1"}}};
  status.last_stored_epoch = create_epoch(epoch, 0);
  if (role != Role::kStarting) {
    status.active = create_epoch(epoch, 5);
    status.fence_epoch = Epoch{epoch};
  }
  return {{node}, status};
}

bool is_stopped(const std::vector<NodeProbe>& probes, const std::vector<std::string>& assumed_stopped = {}) {
  return check_old_nodes_stopped(kSurveyedLogId, {"n1", "n2"}, probes, assumed_stopped).has_value();
}

Result<EpochRecord> rebuild_record(const std::vector<NodeProbe>& probes, const EpochRecord& current = {}) {
  return rebuild_epoch_record(current, probes);
}

TEST(OldNodesTest, AcceptsMembersThatAreStoppedOrServeAnotherLog) {
  EXPECT_TRUE(
      is_stopped({create_probe("n1", Role::kStopped, 1), create_probe("n2", Role::kPrimary, 1, LogId{8})}));
}

TEST(OldNodesTest, NeedsAssumptionForMemberWithSilentOrUnknownAddress) {
  const std::vector probes{create_refused_probe("n1"), create_silent_probe("n2"), create_refused_probe("n2")};
  EXPECT_FALSE(is_stopped(probes));
  EXPECT_TRUE(is_stopped(probes, {"n2"}));
  EXPECT_FALSE(is_stopped({create_refused_probe("n1")}));
  EXPECT_TRUE(is_stopped({create_refused_probe("n1")}, {"n2"}));
}

TEST(OldNodesTest, IgnoresAssumptionForNodeThatAnswers) {
  EXPECT_FALSE(is_stopped({create_refused_probe("n1"), create_probe("n2", Role::kStandby, 1)}, {"n2"}));
}

TEST(OldNodesTest, AcceptsOneSilentSpareButNotTwo) {
  std::vector probes{create_refused_probe("n1"), create_refused_probe("n2"), create_silent_probe("n3")};
  EXPECT_TRUE(is_stopped(probes));
  probes.push_back(create_silent_probe("n4"));
  EXPECT_FALSE(is_stopped(probes));
}

TEST(RebuildTest, KeepsIncarnationsIfAllButOneNodeStillRun) {
  const EpochRecord record = rebuild_record({create_silent_probe("n1"), create_probe("n2", Role::kStandby, 3),
                                             create_probe("n3", Role::kSpare, 3)})
                                 .value();
  EXPECT_EQ(record.log_id, kSurveyedLogId);
  EXPECT_EQ(record.active, create_epoch(3, 5));
  EXPECT_GT(record.reserved_epoch, Epoch{3});
}

TEST(RebuildTest, RecordsTheRemovalsThatTheNodesReport) {
  std::vector probes{create_probe("n1", Role::kPrimary, 3), create_probe("n2", Role::kStandby, 3),
                     create_probe("n3", Role::kSpare, 3)};
  const EpochRecord earlier_record = rebuild_record(probes).value();
  probes[0].status->removed_nodes = probes[1].status->removed_nodes = {"n4"};
  probes[2].status->removed_nodes = {"n5"};
  EXPECT_THAT(rebuild_record(probes)->removed_nodes, testing::ElementsAre("n4"));
  EXPECT_THAT(rebuild_record(probes, earlier_record)->removed_nodes, testing::ElementsAre("n4"));
  probes[0] = create_silent_probe("n1");
  EXPECT_THAT(rebuild_record(probes)->removed_nodes, testing::ElementsAre("n4", "n5"));
}

TEST(RebuildTest, NeedsEveryNodeIfOneHasRestartedOrIsFencedHigher) {
  std::vector probes{create_silent_probe("n1"), create_probe("n2", Role::kStarting, 3),
                     create_probe("n3", Role::kSpare, 3)};
  EXPECT_EQ(get_error_code(rebuild_record(probes)), ErrorCode::kUnavailable);
  probes[1] = create_probe("n2", Role::kStandby, 3);
  probes[1].status->fence_epoch = Epoch{4};
  EXPECT_EQ(get_error_code(rebuild_record(probes)), ErrorCode::kUnavailable);
  probes[0] = create_probe("n1", Role::kStarting, 4);
  EXPECT_EQ(rebuild_record(probes).value().active, create_epoch(4, 0));
}

TEST(RebuildTest, CallsRecordCurrentOnlyWithEnoughWitnesses) {
  const EpochRecord record{kSurveyedLogId, Epoch{3}, create_epoch(3, 5)};
  std::vector probes{create_probe("n1", Role::kStarting, 3), create_silent_probe("n2"),
                     create_silent_probe("n3"), create_silent_probe("n4")};
  EXPECT_EQ(get_error_code(rebuild_record(probes, record)), ErrorCode::kUnavailable);
  probes[0] = create_probe("n1", Role::kPrimary, 3);
  probes[1] = create_probe("n2", Role::kStandby, 3);
  EXPECT_TRUE(rebuild_record(probes, record).value() == record);
}

TEST(RebuildTest, ReplacesOnlyAnUnusedRecordOfAnotherLog) {
  std::vector probes{create_probe("n1", Role::kPrimary, 3), create_probe("n2", Role::kStandby, 3)};
  EXPECT_EQ(rebuild_record(probes, {LogId{8}}).value().log_id, kSurveyedLogId);
  EXPECT_EQ(get_error_code(rebuild_record(probes, {LogId{8}, Epoch{1}, create_epoch(1, 5)})),
            ErrorCode::kLogMismatch);
  EXPECT_EQ(
      get_error_code(rebuild_record(probes, {.log_id = kSurveyedLogId, .supersessions = {{kSurveyedLogId}}})),
      ErrorCode::kLogMismatch);
  probes.push_back(create_probe("n3", Role::kSpare, 3, LogId{8}));
  EXPECT_EQ(get_error_code(rebuild_record(probes)), ErrorCode::kLogMismatch);
}

}  // namespace
}  // namespace rwal
