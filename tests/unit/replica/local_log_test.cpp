#include "replica/log/local_log.h"

#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

TEST(LocalLogTest, OmitsSegmentEndsOfBatchesThatPendingTruncationDiscards) {
  NullEnvironment environment;
  ReplicaComponents node({.node = "n1"}, {environment, environment, environment, environment});
  LocalLog& log = node.log;
  const std::vector<Batch> batches = create_sample_log();
  for (const Batch& batch : batches) log.append_batch(batch);
  const StorageState storage{.durable_end = log.get_end(),
                             .segment_ends = {batches.front().get_end(), log.get_end()}};
  log.handle_storage_progress(batches.size(), storage);
  EXPECT_EQ(log.get_storage().segment_ends, storage.segment_ends);

  const std::vector<EpochBoundary> history{{Epoch{1}, BatchIndex{1}}, {Epoch{2}, BatchIndex{2}}};
  ASSERT_TRUE(log.truncate_to_match(history));
  const std::vector expected_ends{batches.front().get_end()};
  EXPECT_EQ(log.get_storage().segment_ends, expected_ends);
  log.handle_storage_progress(0, storage);
  EXPECT_EQ(log.get_storage().segment_ends, expected_ends);
}

struct SnapshotCounter : NullEnvironment {
  void submit_command(StorageCommand command) override {
    snapshot_count += std::holds_alternative<SaveSnapshot>(command) ? 1 : 0;
  }

  int snapshot_count = 0;
};

TEST(LocalLogTest, ReplacesADamagedSnapshotOnce) {
  SnapshotCounter environment;
  ReplicaComponents node({.node = "n1"}, {environment, environment, environment, environment});
  for (int count = 0; count < 2; ++count) node.log.handle_storage_progress(0, {.needs_snapshot = true});
  EXPECT_EQ(environment.snapshot_count, 1);
}

}  // namespace
}  // namespace rwal
