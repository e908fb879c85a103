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
    const auto expected = balances_by_id_.find(id);
    if (const auto receipt = ledger_.find_receipt(id)) {
      EXPECT_TRUE(expected != balances_by_id_.end() && expected->second == receipt->balance) << "id=" << id;
      return true;
    }
    const auto entry = ledger_.execute_transaction({id, 0, TransactionKind::kPayout, 1});
    if (entry) {
      EXPECT_TRUE(balances_by_id_.emplace(id, entry->balance).second) << "id=" << id << " is paid twice";
      ledger_.confirm_transaction(id);
      executed_ids_.push_back(id);
    }
    EXPECT_EQ(ledger_.get_balance(0), std::ssize(balances_by_id_));
    return entry.has_value();
  }

  /// Submits the next `count` ids of the counter in random order, each twice, and then any earlier id again.
  void submit_counter_ids(size_t count, uint64_t max_gap) {
    std::vector<uint64_t> ids(count);
    for (uint64_t& id : ids) id = counter_id_ += 1 + generate_number(max_gap);
    for (size_t index = 1; index < count; ++index) std::swap(ids[index], ids[generate_number(index + 1)]);
    for (int attempt = 0; attempt < 2; ++attempt) {
      for (const uint64_t id : ids) ASSERT_TRUE(submit_payout(id)) << "id=" << id << " max_gap=" << max_gap;
    }
    submit_payout(executed_ids_[generate_number(executed_ids_.size())]);
  }

  Ledger ledger_;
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
    if (round == 20 && GetParam() % 2 == 0) submit_payout(counter_id_ + kMaxIdIncrease / 2);
    if (late_ids.size() < 7) continue;
    for (const uint64_t id : std::exchange(late_ids, {}))
      ASSERT_EQ(submit_payout(id), id >= ledger_.get_window_start_id()) << "id=" << id;
  }
  EXPECT_GT(ledger_.get_window_start_id(), 0U);
}

TEST_P(IdWindowTest, StrayIdsNeitherExpireNorBlockDenseCounter) {
  constexpr std::array<uint64_t, 3> kStrayGaps = {2000, 10'000, 1'000'000};
  const uint64_t stray_gap = kStrayGaps.at(GetParam() % 3);
  const bool has_random_ids = GetParam() % 4 == 3;
  ASSERT_NO_FATAL_FAILURE(submit_counter_ids(1000, 1));
  uint64_t stray_id = GetParam() % 2 == 0 ? 3'600'000'000 : counter_id_;
  for (int round = 0; round < 100; ++round) {
    for (uint64_t count = generate_number(1000); count > 0; --count) {
      submit_payout(stray_id += stray_gap);
      if (has_random_ids) submit_payout(generate_number(uint64_t{1} << 36U));
    }
    ASSERT_NO_FATAL_FAILURE(submit_counter_ids(8 + generate_number(200), 4));
  }
  EXPECT_EQ(ledger_.get_window_start_id(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IdWindowTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace rwal::wallet
