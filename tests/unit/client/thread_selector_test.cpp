#include "client/core/thread_selector.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

std::vector<size_t> select_thread_indexes(size_t thread_count, const std::vector<std::string>& primaries) {
  ThreadSelector selector(thread_count);
  std::vector<size_t> indexes;
  indexes.reserve(primaries.size());
  for (const std::string& node : primaries)
    indexes.push_back(selector.select_thread_index(node, /*node_count=*/3));
  return indexes;
}

TEST(ThreadSelectorTest, LogsOfOnePrimaryShareAThread) {
  EXPECT_THAT(select_thread_indexes(2, {"n3", "n3", "n1", "n2", "n1"}), testing::ElementsAre(0, 0, 1, 0, 1));
}

TEST(ThreadSelectorTest, UsesMoreThreadsThanThereAreNodes) {
  EXPECT_THAT(select_thread_indexes(6, {"n1", "n1", "n1", "n2", "n2", "n3", "n3"}),
              testing::ElementsAre(0, 3, 0, 1, 4, 2, 5));
}

}  // namespace
}  // namespace rwal
