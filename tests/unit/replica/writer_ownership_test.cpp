#include "replica/service/writer_ownership.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

ClientHello create_tls_client(const std::string& certificate_name, uint64_t process_token,
                              AccessRole role = AccessRole::kWrite) {
  return {.sender = {.identity = Identity{.role = role, .name = certificate_name}},
          .process_token = process_token};
}

class WriterOwnershipTest : public testing::Test {
 protected:
  /// Applies the owner to `state_` if the open is permitted.
  bool try_open(const ClientHello& client, OpenWriter open, bool has_lease_request = false) {
    open.name = "wallet";
    const auto owner = authorize_writer_open(options_, state_, open, client, has_lease_request);
    if (owner) state_.writers.names["wallet"] = {.writer_id = 7, .owner = *owner};
    return owner.has_value();
  }

  bool try_join(const ClientHello& client) {
    return authorize_instance(options_, state_, "wallet", client).has_value();
  }

  /// Records what a primary of release 0.4 does for the first instance of an engine.
  void open_engine_of_release_0_4() {
    state_.writers.names["wallet"] = {.writer_id = 7,
                                      .owner = WriterOwner{"first", WriterSharing::kInstances}};
  }

  /// A primary of release 0.3 records no owner.
  void take_over_at_previous_primary() {
    state_.format_version = kEngineFormatVersion;
    state_.apply_record(WriterOpenRecord{.writer_id = 8, .generation = 1, .name = "wallet"}, 100);
    state_ = decode_log_state(create_snapshot(state_).state).value();
  }

  const OpenWriter first_open_{.min_result_index = 0};
  const OpenWriter legacy_open_{};
  const OpenWriter reopen_{.writer_id = 7};
  const OpenWriter takeover_{.expected_holder = 7, .min_result_index = 0};
  const ClientHello first_ = create_tls_client("first", 1);
  const ClientHello second_ = create_tls_client("second", 2);
  ReplicaOptions options_;
  LogState state_;
};

TEST_F(WriterOwnershipTest, NewNameBelongsToFirstWriteCertificate) {
  const ClientHello admin = create_tls_client("admin", 3, AccessRole::kAdmin);
  ASSERT_TRUE(try_open(admin, first_open_));
  ASSERT_TRUE(try_open(first_, first_open_));
  ASSERT_TRUE(try_open(admin, first_open_));
  for (const OpenWriter& open : {first_open_, legacy_open_, reopen_, takeover_})
    EXPECT_FALSE(try_open(second_, open));
  EXPECT_TRUE(try_open(create_tls_client("first", 4), first_open_));
}

TEST_F(WriterOwnershipTest, InstanceOfNewEngineNeedsCertificateNameOfOwnerOrList) {
  for (const AccessRole role : {AccessRole::kWrite, AccessRole::kAdmin}) {
    state_ = {};
    options_ = {};
    const ClientHello owner = create_tls_client("first", 1, role);
    ASSERT_TRUE(try_join(owner) && try_open(owner, first_open_, /*has_lease_request=*/true));
    EXPECT_FALSE(try_join(second_));
    for (const OpenWriter& open : {first_open_, legacy_open_, reopen_, takeover_})
      EXPECT_FALSE(try_open(second_, open, /*has_lease_request=*/true));
    for (const ClientHello& client :
         {create_tls_client("admin", 3, AccessRole::kAdmin), create_tls_client("first", 4)})
      EXPECT_TRUE(try_join(client) && try_open(client, takeover_, /*has_lease_request=*/true));
    options_.writer_certificates["wallet"] = {"second"};
    EXPECT_FALSE(try_join(first_));
    EXPECT_TRUE(try_join(second_) && try_open(second_, takeover_, /*has_lease_request=*/true));
  }
}

TEST_F(WriterOwnershipTest, AnotherCertificateTakesEngineOfRelease04OnlyAsInstance) {
  open_engine_of_release_0_4();
  EXPECT_TRUE(try_join(second_));
  EXPECT_FALSE(try_open(second_, first_open_));
  EXPECT_FALSE(try_open(second_, reopen_, /*has_lease_request=*/true));
  EXPECT_TRUE(try_open(second_, takeover_));
  EXPECT_TRUE(try_open(first_, first_open_, /*has_lease_request=*/true));
}

TEST_F(WriterOwnershipTest, NameOfPreviousPrimaryStaysSharedUntilEngineHostOpensIt) {
  state_.writers.names["wallet"] = {.writer_id = 7};
  ASSERT_TRUE(try_open(first_, reopen_));
  EXPECT_FALSE(try_open(second_, reopen_));
  EXPECT_TRUE(try_open(second_, first_open_));
  EXPECT_TRUE(try_open(first_, first_open_));
  ASSERT_TRUE(try_open(first_, {.writer_id = 7, .commit_prefix = ""}));
  EXPECT_FALSE(try_open(second_, first_open_));
}

TEST_F(WriterOwnershipTest, TakeoverAtPreviousPrimaryKeepsOwner) {
  ASSERT_TRUE(try_open(first_, first_open_));
  take_over_at_previous_primary();
  for (const OpenWriter& open : {first_open_, legacy_open_, reopen_, takeover_})
    EXPECT_FALSE(try_open(second_, open));
  EXPECT_FALSE(matches_name_holder(state_, "wallet", second_));
  EXPECT_TRUE(try_open(first_, reopen_));
  EXPECT_FALSE(try_open(second_, first_open_));
}

TEST_F(WriterOwnershipTest, PermittedCertificateKeepsNameThatItTookAtPreviousPrimary) {
  for (const bool is_listed : {false, true}) {
    state_ = {};
    if (is_listed) options_.writer_certificates["wallet"] = {"first", "second"};
    if (!is_listed) open_engine_of_release_0_4();
    ASSERT_TRUE(try_open(first_, first_open_, /*has_lease_request=*/!is_listed));
    take_over_at_previous_primary();
    EXPECT_FALSE(try_open(create_tls_client("third", 3), first_open_));
    EXPECT_TRUE(try_open(second_, reopen_));
    EXPECT_FALSE(try_open(first_, reopen_));
  }
}

TEST_F(WriterOwnershipTest, PreviousClientLibraryRetriesTakeoverThatPrecedesItsLeaseRequest) {
  open_engine_of_release_0_4();
  const auto owner =
      authorize_writer_open(options_, state_, {.name = "wallet"}, second_, /*has_lease_request=*/false);
  ASSERT_FALSE(owner);
  EXPECT_EQ(owner.error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(try_open(second_, legacy_open_, /*has_lease_request=*/true));
}

TEST_F(WriterOwnershipTest, NameOfPreviousClientLibraryIsShared) {
  ASSERT_TRUE(try_open(first_, legacy_open_, /*has_lease_request=*/true));
  EXPECT_TRUE(try_open(second_, legacy_open_));
}

TEST_F(WriterOwnershipTest, RunningClientKeepsNameWithRenamedCertificate) {
  ASSERT_TRUE(try_open(first_, first_open_));
  EXPECT_TRUE(try_open(create_tls_client("renewed", first_.process_token), reopen_));
  EXPECT_TRUE(matches_name_holder(state_, "wallet", first_));
  EXPECT_TRUE(try_open(create_tls_client("renewed", 4), first_open_));
}

TEST_F(WriterOwnershipTest, ListReplacesOwner) {
  ASSERT_TRUE(try_open(first_, first_open_));
  options_.writer_certificates["wallet"] = {"second"};
  EXPECT_FALSE(try_open(first_, takeover_));
  EXPECT_TRUE(try_open(second_, first_open_));
}

TEST_F(WriterOwnershipTest, SnapshotKeepsOwner) {
  ASSERT_TRUE(try_open(first_, first_open_));
  state_.format_version = kEngineFormatVersion;
  state_ = decode_log_state(create_snapshot(state_).state).value();
  EXPECT_FALSE(try_open(second_, first_open_));
}

TEST_F(WriterOwnershipTest, DeniesCheckpointWithWriterIdOfAnotherCertificate) {
  NullEnvironment environment;
  ReplicaComponents node{{.node = "n1", .log_budget = 256 * kMiB},
                         {environment, environment, environment, environment}};
  node.replicator.lead_epoch(Epoch{1}, {"n2"}, "test");
  node.log.handle_storage_progress(
      1, {.durable_end = node.log.get_end(), .segment_bytes = kMiB, .free_bytes = 100 * kMiB});
  node.replicator.activate_epoch();
  Sequencer& sequencer = node.primary.find_services()->sequencer;
  ASSERT_TRUE(sequencer.append_record(FormatVersionRecord{kEngineFormatVersion}, SpaceClass::kEpochStart));
  sequencer.seal_batch();
  node.log.handle_storage_progress(
      1, {.durable_end = node.log.get_end(), .segment_bytes = kMiB, .free_bytes = 100 * kMiB});
  node.log.commit_through(node.log.get_end().batch_index);
  ASSERT_TRUE(sequencer.append_record(
      WriterOpenRecord{.writer_id = 7, .generation = 1, .name = "wallet", .owner = WriterOwner{"first"}},
      SpaceClass::kEpochStart));
  ASSERT_TRUE(
      sequencer.append_record(ConsumerOwnerRecord{"ledger", {"first", "wallet"}}, SpaceClass::kEpochStart));
  ConsumerOwnership ownership(node.now, sequencer);
  const AdvanceCheckpoint request{.checkpoint = {"ledger"}, .writer_name = "wallet", .writer_id = 7};
  EXPECT_TRUE(ownership.authorize_checkpoint(request, first_));
  EXPECT_FALSE(ownership.authorize_checkpoint(request, second_));
}

}  // namespace
}  // namespace rwal
