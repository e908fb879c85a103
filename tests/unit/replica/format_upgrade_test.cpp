#include "replica/service/format_upgrade.h"

#include <gmock/gmock.h>

#include "format/fixed_codec.h"
#include "support/error_code.h"
#include "support/sample_batches.h"

namespace rwal {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(FormatUpgradeTest, SelectsTheHighestVersionOfAllNodes) {
  EXPECT_THAT(plan_format_upgrade(2, {{"n1", 4}, {"n2", 4}}).value(), FieldsAre(2, 4, IsEmpty()));
  EXPECT_THAT(plan_format_upgrade(2, {{"n1", 4}, {"n2", 3}}).value(), FieldsAre(2, 3, ElementsAre("n2")));
}

TEST(FormatUpgradeTest, NeverLowersTheVersion) {
  EXPECT_THAT(plan_format_upgrade(3, {{"n1", 3}, {"n2", 2}}).value(), FieldsAre(3, 3, ElementsAre("n2")));
}

TEST(FormatUpgradeTest, FailsOnlyIfTheResultDependsOnAnUnreachableNode) {
  const FormatSupport support{{"n1", 3}, {"n2", 3}, {"n3", std::nullopt}};
  ASSERT_EQ(get_error_code(plan_format_upgrade(2, support)), ErrorCode::kUnavailable);
  EXPECT_THAT(plan_format_upgrade(2, support).error().message, HasSubstr("node=n3"));
  EXPECT_EQ(plan_format_upgrade(3, support).value().version, 3);
}

TEST(FormatUpgradeTest, StoresNoRecordOrSnapshotOfALaterVersion) {
  EXPECT_TRUE(create_control_batch({}, FormatVersionRecord{kMaxFormatVersion}).check_control_records());
  const Batch batch = create_control_batch({}, FormatVersionRecord{kMaxFormatVersion + 1});
  EXPECT_EQ(get_error_code(batch.check_control_records()), ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(Batch::parse(batch.get_bytes())) << "readers skip control records";
  const Snapshot snapshot = create_snapshot({.format_version = kMaxFormatVersion + 1});
  EXPECT_EQ(get_error_code(decode_log_state(snapshot.state)), ErrorCode::kUnsupportedVersion);
}

TEST(FormatUpgradeTest, RejectsASnapshotStateOfALaterVersionThanItsPrefix) {
  const Snapshot snapshot = create_snapshot({.format_version = kMaxFormatVersion + 1});
  const std::string content(snapshot.state.view().substr(sizeof(uint32_t)));
  EXPECT_EQ(get_error_code(decode_log_state(SharedBytes(encode_value(kMaxFormatVersion) + content))),
            ErrorCode::kUnsupportedVersion);
}

TEST(FormatUpgradeTest, ReportsAnUndecodableSnapshotStateAsUnsupported) {
  const SharedBytes state(std::string(create_snapshot({}).state.view()) + "\x08\x01");
  EXPECT_EQ(get_error_code(decode_log_state(state)), ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace rwal
