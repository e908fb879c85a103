#include <gtest/gtest.h>

#include "recovery/stored_log.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// The parameters are the member's role, and the number of its segments that follow the deleted one.
class DeletedSegmentTest : public testing::TestWithParam<std::tuple<Role, size_t>> {};

TEST_P(DeletedSegmentTest, MemberRecoversLaterCommitsAlthoughFullFileSystemPreventsRepair) {
  const auto [role, later_segment_count] = GetParam();
  HealthyCluster healthy(1, 10ms);
  SimulatedDisk& disk = healthy.get_host(role).get_disk();
  healthy.get_host(Role::kSpare).kill_process(3600s);
  MemoryFileSystem& files = disk.get_files();
  const std::vector<StoredSegment> segments = read_stored_log(files).value().segments;
  disk.delete_file(
      format_segment_name(segments.at(segments.size() - 1 - later_segment_count).segment.file_number));
  files.set_capacity(files.get_total_bytes());

  for (int commit_count = 0; commit_count < 10; ++commit_count) {
    const Lsn previous_lsn = healthy.get_status().commit_lsn;
    for (int step = 0; step < 10'000 && healthy.get_status().commit_lsn <= previous_lsn + 1; ++step)
      healthy.world.scheduler.run_for(100us);
    ASSERT_GT(healthy.get_status().commit_lsn, previous_lsn + 1);
    ASSERT_GE(read_stored_log(files).value().end.lsn, healthy.get_status().commit_lsn);
  }
}

INSTANTIATE_TEST_SUITE_P(Members, DeletedSegmentTest,
                         testing::Combine(testing::Values(Role::kPrimary, Role::kStandby),
                                          testing::Values<size_t>(0, 1)));

}  // namespace
}  // namespace rwal::simulation
