#include "recovery/restore_directory.h"

#include <gtest/gtest.h>

#include "recovery/forced_recovery.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"

namespace rwal {
namespace {

RestorePoint create_sample_point() {
  RestorePoint point;
  for (const Batch& batch : create_sample_log()) point.state.apply_batch(batch, 1);
  point.state.trimmed = point.state.end;
  return point;
}

TEST(RestoreDirectoryTest, RepetitionAfterEachCrashPointKeepsNothingOfFirstAttempt) {
  const RestorePoint point = create_sample_point();
  const RestorePoint later_point{point.state, create_batch(point.state.end, "later")};
  bool is_written = false;
  for (uint64_t operation_count = 0; !is_written; ++operation_count) {
    SCOPED_TRACE(operation_count);
    MemoryFileSystem files{operation_count};
    files.fail_after(operation_count);
    is_written = write_restored_log(files, LogId{8}, kMiB, later_point) &&
                 write_restored_log(files, LogId{9}, kMiB, later_point);
    files.lose_power();
    ASSERT_TRUE(list_restore_attempts(files));
    ASSERT_TRUE(write_restored_log(files, LogId{10}, kMiB, point));
    EXPECT_EQ(read_stored_log(files)->end, point.state.end);
    ASSERT_TRUE(remove_restore_attempts(files));
    EXPECT_FALSE(list_restore_attempts(files));
  }
}

TEST(RestoreDirectoryTest, RefusesUnfinishedAttemptWhoseLogHasStarted) {
  const RestorePoint point = create_sample_point();
  MemoryFileSystem files{1};
  ASSERT_TRUE(write_restored_log(files, LogId{8}, kMiB, point));
  const Batch start = create_control_batch(point.state.end, EpochStartRecord{LogId{8}});
  ASSERT_TRUE(execute_offline_command(files, LogId{8}, kMiB, AppendBatch{start}));
  EXPECT_FALSE(list_restore_attempts(files));
}

}  // namespace
}  // namespace rwal
