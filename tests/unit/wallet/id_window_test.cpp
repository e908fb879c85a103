// Compares the ledger with a model that never forgets a receipt, on seeded workloads.

#include <gtest/gtest.h>

#include <array>
#include <unordered_map>
#include <utility>
#include <vector>

#include "wallet/hash.h"
#include "wallet/ledger.h"

namespace rwal::wallet {
namespace {

class IdWindowTest : public testing::TestWithParam<uint64_t> {
 protected:
  /// Returns a value below `limit`. The sequence is the same with each compiler.
  uint64_t generate_number(uint64_t limit) { return hash_values({GetParam(), ++number_count_}) % limit; }

  /// Submits a payout of 1 as `WalletEngine` does, and returns false after a refusal.
  bool submit_payout(uint64_t id) {
    const bool is_used = balances_by_id_.contains(id);
    if (const auto receipt = ledger_.find_receipt(id)) {
      EXPECT_TRUE(is_used && balances_by_id_.at(id) == receipt->balance) << "id=" << id;
      return true;
    }
    const auto entry = ledger_.execute_transaction({id, 0, TransactionKind::kPayout, 1});
    if (entry) {
      EXPECT_TRUE(balances_by_id_.emplace(id, entry->balance).second) << "id=" << id << " is paid twice";
      ledger_.confirm_transaction(id);
      executed_ids_.push_back(id);
    }
    EXPECT_EQ(ledger_.get_balance(0), std::ssize(balances_by_id_));
    EXPECT_TRUE(entry || is_used) << "the unused id=" << id << " is refused";
    return entry.has_value();
  }

  /// Submits the next `count` ids of the counter in random order, each twice, and then any earlier id again.
  void submit_counter_ids(size_t count, uint64_t max_gap) {
    std::vector<uint64_t> ids(count);
    for (uint64_t& id : ids) id = counter_id_ += 1 + generate_number(max_gap);
    for (size_t index = 1; index < count; ++index) std::swap(ids[index], ids[generate_number(index + 1)]);
    for (const uint64_t id : ids) ASSERT_TRUE(submit_payout(id) && submit_payout(id)) << "id=" << id;
    submit_payout(executed_ids_[generate_number(executed_ids_.size())]);
  }

  Ledger ledger_{64 * kIdsPerPage};
  uint64_t counter_id_ = 0;

 private:
  std::unordered_map<uint64_t, int64_t> balances_by_id_;
  std::vector<uint64_t> executed_ids_;
  uint64_t number_count_ = 0;
};

TEST_P(IdWindowTest, AcceptsEveryIdOfCounterWithAnyGapsAndLateIds) {
  constexpr std::array<uint64_t, 6> kMaxGaps = {1, 16, 1000, 20'000, 200'000, 20'000'000};
  std::vector<uint64_t> late_ids;
  for (int round = 0; round < 60; ++round) {
    late_ids.push_back(++counter_id_);
    ASSERT_NO_FATAL_FAILURE(
        submit_counter_ids(1 + generate_number(1000), kMaxGaps.at(generate_number(kMaxGaps.size()))));
    if (round == 20 && GetParam() % 2 == 0) submit_payout(counter_id_ + (uint64_t{1} << 50U));
    if (late_ids.size() < 7) continue;
    for (const uint64_t id : std::exchange(late_ids, {})) ASSERT_TRUE(submit_payout(id)) << "id=" << id;
  }
  EXPECT_TRUE(ledger_.is_expired(1));
}

TEST_P(IdWindowTest, AcceptsEveryIdOfSecondCounterAndRandomIds) {
  constexpr std::array<uint64_t, 3> kStrayGaps = {2000, 10'000, 1'000'000};
  const uint64_t stray_gap = kStrayGaps.at(GetParam() % 3);
  const bool has_random_ids = GetParam() % 4 == 3;
  ASSERT_NO_FATAL_FAILURE(submit_counter_ids(1000, 1));
  uint64_t stray_id = GetParam() % 2 == 0 ? 3'600'000'000 : 1'000'000;
  for (int round = 0; round < 100; ++round) {
    for (uint64_t count = generate_number(1000); count > 0; --count) {
      submit_payout(stray_id += stray_gap);
      if (has_random_ids) submit_payout(generate_number(uint64_t{1} << 36U));
    }
    ASSERT_NO_FATAL_FAILURE(submit_counter_ids(8 + generate_number(200), 4));
  }
}

TEST(IdSetTest, MergesOverlappingAndAdjacentRanges) {
  IdSet ids;
  for (const IdRange range : {IdRange{10, 12}, {20, 22}, {30, 32}, {5, 5}, {12, 21}, {11, 12}})
    ids.add_range(range);
  EXPECT_EQ(ids.list_ranges(), (std::vector<IdRange>{{10, 22}, {30, 32}}));
  EXPECT_TRUE(ids.contains(10) && ids.contains(21));
  EXPECT_FALSE(ids.contains(9) || ids.contains(22));
}

TEST(IdSetTest, KeepsEveryIdAndGapBetweenSparseCountersInBoundedMemory) {
  constexpr uint64_t kIdCount = 3 * IdSet::kRetainedGapCount;
  constexpr uint64_t kSecondStartId = uint64_t{1} << 40U;
  IdSet ids;
  for (uint64_t id = 0; id < 1000 * kIdCount; id += 1000) {
    for (const uint64_t start_id : {uint64_t{0}, kSecondStartId})
      ids.add_range({start_id + id, start_id + id + 1});
  }
  EXPECT_LE(ids.list_ranges().size(), 2 * IdSet::kRetainedGapCount);
  for (uint64_t id = 0; id < 1000 * kIdCount; id += 1000)
    ASSERT_TRUE(ids.contains(id) && ids.contains(kSecondStartId + id)) << "id=" << id;
  EXPECT_FALSE(ids.contains(1000 * kIdCount));
}

INSTANTIATE_TEST_SUITE_P(Seeds, IdWindowTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace rwal::wallet
