#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

/// The log has two archive points. The only peer runs release 0.3, and finds its store complete.
class ArchiveCoordinatorTest : public testing::Test, public NullEnvironment {
 protected:
  ArchiveCoordinatorTest() {
    for (size_t count = 0; count < 3; ++count) {
      BatchBuilder builder;
      builder.add_control_record(ArchiveRecord{node_.log.get_end(), count == 0 ? Digest{} : Digest{1}});
      node_.log.append_batch(builder.build(node_.log.get_end(), Epoch{1}, {}, Duration(1)));
    }
    node_.log.handle_storage_progress(3, {.durable_end = node_.log.get_end()});
    node_.log.commit_through(BatchIndex{3});
    const PeerHello hello{.sender = {"n2", 1}};
    node_.peers.handle_heartbeat(
        1, hello, {.reachable_nodes = {"n1"}, .archive = {.has_store = true, .store = StoreReport{}}});
  }

  ReplicaComponents node_{
      {.node = "n1", .nodes = {{"n1", "127.0.0.1:1"}, {"n2", "127.0.0.1:2"}}, .log_budget = 256 * kMiB},
      {*this, *this, *this, *this}};
  ArchiveReport report_{.has_store = true,
                        .store = StoreReport{},
                        .recycling_check = RecyclingCheckReport{},
                        .requested_check_index = {1}};
  ArchiveCoordinator coordinator_{node_.options, node_.now, *this, node_.log, node_.peers, report_};
};

TEST_F(ArchiveCoordinatorTest, ReliesOnAnEarlierReleaseOnlyForRequestedBatchesThatNoOtherNodeCanCheck) {
  EXPECT_EQ(coordinator_.evaluate_health().checked_index, BatchIndex{});
  report_.is_store_unusable = true;
  EXPECT_EQ(coordinator_.evaluate_health().checked_index, BatchIndex{1});
}

TEST_F(ArchiveCoordinatorTest, RewindsForDamageThatAnEarlierReleaseCannotFind) {
  EXPECT_FALSE(coordinator_.select_record(node_.log.get_state()));
  report_.store = {.missing_live_index = BatchIndex{2}};
  EXPECT_TRUE(std::holds_alternative<ArchiveRewindRecord>(
      coordinator_.select_record(node_.log.get_state()).value_or(TrimRecord{})));
}

TEST_F(ArchiveCoordinatorTest, DoesNotAdviseWaitingWhileTheCheckIsStalled) {
  node_.retention.set_archive_health({.is_unconfirmed = true});
  EXPECT_THAT(node_.retention.describe_holder({.archived = {.lsn = {1}}}).action,
              testing::HasSubstr("restore access"));
}

}  // namespace
}  // namespace rwal
