#include "client/core/buffer_budget.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <future>

#include "client/core/commit_chunk.h"

namespace rwal {
namespace {

TEST(BufferBudgetTest, AdmitsLightWriterBesideHeavyOnes) {
  BufferBudget budget(kMiB);
  std::array<BufferBudget::Share, 4> heavy_shares{};
  for (int round = 0; round < 1024; ++round) {
    for (auto& share : heavy_shares) std::ignore = budget.acquire_bytes(share, kKiB, {});
  }
  EXPECT_FALSE(budget.acquire_bytes(heavy_shares[0], kKiB, {}));
  EXPECT_GT(heavy_shares[0], kMiB / 5);
  BufferBudget::Share light_share = 0;
  EXPECT_TRUE(budget.acquire_bytes(light_share, kKiB, {}));
}

TEST(BufferBudgetTest, StalledLogWithManyWritersLeavesHalfOfThePoolToOtherLogs) {
  const auto pool = std::make_shared<BufferPool>(kMiB);
  BufferBudget stalled_log(pool);
  BufferBudget other_log(pool);
  other_log.add_writer();
  std::array<BufferBudget::Share, 64> shares{};
  for (auto& share : shares) {
    stalled_log.add_writer();
    while (stalled_log.acquire_bytes(share, kKiB, {})) continue;
  }
  BufferBudget::Share other_share = 0;
  EXPECT_TRUE(other_log.acquire_bytes(other_share, kMiB / 2, {}));
}

TEST(BufferBudgetTest, ReleaseAdmitsWaitingWriter) {
  BufferBudget budget(kKiB);
  BufferBudget::Share share = 0;
  ASSERT_TRUE(budget.acquire_bytes(share, kKiB, {}));
  auto waiter = std::async(std::launch::async, [&] {
    return budget.acquire_bytes(share, kKiB, TimePoint::clock::now() + std::chrono::hours(1));
  });
  budget.release_bytes(share, kKiB);
  EXPECT_TRUE(waiter.get());
}

TEST(BufferBudgetTest, RejectsCommitLargerThanBudget) {
  BufferBudget::Share share = 0;
  const auto result = BufferBudget(kKiB).acquire_bytes(share, kKiB + 1, TimePoint::max());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kTooLarge);
}

TEST(BufferBudgetTest, DefaultHoldsThePlatformLoadThroughAFailover) {
  // One client has 250,000 commits/s on one log and 350,000/s on 100 others, and nothing is confirmed.
  const auto pool = std::make_shared<BufferPool>(ClientOptions{}.max_buffered_bytes);
  std::deque<BufferBudget> logs;
  std::deque<BufferBudget::Share> shares(101);
  for (size_t index = 0; index < shares.size(); ++index) logs.emplace_back(pool).add_writer();
  for (size_t count = 0; count < 600'000 / 4; ++count) {
    const size_t index = count % 12 < 5 ? 100 : count % 100;
    ASSERT_TRUE(logs[index].acquire_bytes(shares[index], get_buffered_size(780), TimePoint{})) << count;
  }
}

}  // namespace
}  // namespace rwal
