#include "replication/follower.h"

#include <gtest/gtest.h>

#include "support/sample_batches.h"
#include "unit/replication/null_environment.h"

namespace rwal {
namespace {

struct AppendRecorder : NullEnvironment {
  void submit_command(StorageCommand command) override {
    committed_flags.push_back(std::get<AppendBatch>(command).is_committed);
  }

  std::vector<bool> committed_flags;
};

TEST(FollowerTest, MarksOnlyCommittedBatchesForDelayedFlush) {
  AppendRecorder environment;
  NodeContext context({.node = "n1"}, {environment, environment, environment, environment});
  DiskMonitor disk(context);
  LocalLog log(context, disk);
  Follower follower(context, log, 1, "n2", {});
  const std::vector<Batch> batches = create_sample_log();
  ASSERT_TRUE(
      follower.handle_batches({.commit_batch_index = BatchIndex{1}, .batches = {batches[0], batches[1]}}));
  EXPECT_EQ(environment.committed_flags, std::vector({true, false}));
}

}  // namespace
}  // namespace rwal
