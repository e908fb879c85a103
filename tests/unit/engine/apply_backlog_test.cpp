#include "engine/core/apply_backlog.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

size_t count_admitted_commits(ApplyBacklog backlog, size_t commit_bytes) {
  size_t count = 0;
  while (backlog.add_commit(commit_bytes)) ++count;
  return count;
}

TEST(ApplyBacklogTest, AdmitsWhatFitsInBufferAndTimeout) {
  ApplyBacklog backlog(kMiB, 1s);
  EXPECT_EQ(count_admitted_commits(backlog, kMiB / 4), 4);
  EXPECT_EQ(count_admitted_commits(backlog, 2 * kMiB), 1);
  backlog.record_apply(400, 2s);
  EXPECT_EQ(count_admitted_commits(backlog, 1), 200);
  backlog.record_apply(10'000, 500ms);
  EXPECT_GT(count_admitted_commits(backlog, 1), 10'000);
}

}  // namespace
}  // namespace rwal
