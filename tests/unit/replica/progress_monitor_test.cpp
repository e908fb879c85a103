#include "replica/service/progress_monitor.h"

#include <gtest/gtest.h>

#include "replica/failover/disk_queue.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

TEST(ProgressMonitorTest, ReportsNoStallIfTheCommitOfTheLastTickHasBeenConfirmed) {
  const ReplicaOptions options;
  TimePoint now{std::chrono::hours(1)};
  NullEnvironment environment;
  DiskMonitor disk(options, now);
  DiskQueue queue(now, disk, FlushGroup::kVolume, environment);
  LocalLog log(options, environment, queue);
  const Membership membership;
  const Retention retention(options, membership, log);
  ProgressMonitor monitor(options, now, retention, log);

  log.append_batch(create_batch({}, "record"));
  monitor.handle_tick(/*is_synchronized=*/true, /*is_commit_waiting=*/true);
  now += std::chrono::seconds(2);
  EXPECT_TRUE(monitor.are_commits_stalled({}));
  log.commit_through(log.get_end().batch_index);
  EXPECT_FALSE(monitor.are_commits_stalled({}));
}

}  // namespace
}  // namespace rwal
