#include <gtest/gtest.h>

#include <sstream>

#include "support/error_code.h"
#include "wallet/audit.h"
#include "wallet/hash.h"

namespace rwal::wallet {
namespace {

constexpr uint32_t kPlayer = 7;

class LedgerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(execute_payout(1, 100)); }

  Result<LedgerEntry> execute_payout(uint64_t id, int64_t amount) {
    return ledger_.execute_transaction({id, kPlayer, TransactionKind::kPayout, amount});
  }

  void confirm_payout(uint64_t id) {
    ASSERT_TRUE(execute_payout(id, 1));
    ledger_.confirm_transaction(id);
  }

  /// Uses each page through the id 1 + kIdWindowSize.
  void fill_window() {
    ledger_.confirm_transaction(1);
    for (uint64_t id = 1 + kIdsPerPage; id <= 1 + kIdWindowSize; id += kIdsPerPage) confirm_payout(id);
  }

  /// Submits `count` payouts with random ids below 2^`bit_count`, and confirms those that are executed.
  void submit_scattered_ids(int count, unsigned bit_count) {
    for (; count > 0; --count) {
      const uint64_t id = hash_values({++scattered_id_count_}) >> (64 - bit_count);
      if (id >= kIdWindowSize && execute_payout(id, 1)) ledger_.confirm_transaction(id);
    }
  }

  Result<AcknowledgmentCounts> check_text(const std::string& text) {
    std::istringstream input(text);
    return check_acknowledgments(ledger_, input);
  }

  Ledger ledger_;
  uint64_t scattered_id_count_ = 0;
};

TEST_F(LedgerTest, DeclinesOverdraftAndRemembersIt) {
  ASSERT_TRUE(ledger_.execute_transaction({2, kPlayer, TransactionKind::kBet, 101}));
  ASSERT_TRUE(ledger_.execute_transaction({3, kPlayer, TransactionKind::kBet, 100}));
  EXPECT_EQ(ledger_.find_receipt(2), (Receipt{2, Receipt::kDeclined}));
  EXPECT_EQ(ledger_.find_receipt(3), (Receipt{3, 0}));
}

TEST_F(LedgerTest, ExecutesEachIdOnce) {
  EXPECT_EQ(get_error_code(execute_payout(1, 5)), ErrorCode::kAlreadyExists);
  EXPECT_EQ(ledger_.get_balance(kPlayer), 100);
}

TEST_F(LedgerTest, ExpiresOnlyUsedIdsOfOldestPage) {
  fill_window();
  EXPECT_EQ(ledger_.find_receipt(1), (Receipt{1, 100}));
  const LedgerEntry unconfirmed = execute_payout(2, 1).value();
  confirm_payout(kIdWindowSize + kIdsPerPage);
  EXPECT_EQ(ledger_.find_receipt(1), std::nullopt);
  EXPECT_EQ(get_error_code(execute_payout(1, 100)), ErrorCode::kExpired);
  EXPECT_EQ(get_error_code(execute_payout(2, 1)), ErrorCode::kAlreadyExists);
  ledger_.revert_entry(unconfirmed);
  EXPECT_TRUE(execute_payout(2, 1));
}

TEST_F(LedgerTest, DistantIdExpiresNoOtherId) {
  confirm_payout(1'800'000'000'000);
  EXPECT_EQ(ledger_.find_receipt(1), (Receipt{1, 100}));
  EXPECT_TRUE(execute_payout(2, 1));
}

TEST_F(LedgerTest, ScatteredIdsExpireNoIdOfCounter) {
  for (const unsigned bit_count : {28, 32, 38}) {
    ledger_ = {};
    confirm_payout(1);
    submit_scattered_ids(100'000, bit_count);
    EXPECT_EQ(ledger_.find_receipt(1), (Receipt{1, 1})) << bit_count;
    EXPECT_TRUE(execute_payout(2, 1)) << bit_count;
  }
}

TEST_F(LedgerTest, CounterAdvancesAmongScatteredIds) {
  for (uint64_t id = 2; id < 20 * kIdsPerPage; ++id) {
    ASSERT_NO_FATAL_FAILURE(confirm_payout(id)) << id;
    submit_scattered_ids(20, 38);
  }
  EXPECT_EQ(ledger_.find_receipt(1), (Receipt{1, 100}));
}

TEST_F(LedgerTest, RevertedTransactionMovesNeitherFullWindowNorHighestId) {
  fill_window();
  ledger_.revert_entry(execute_payout(3 * kIdWindowSize, 1).value());
  EXPECT_EQ(ledger_.find_receipt(1), (Receipt{1, 100}));
  EXPECT_EQ(ledger_.get_highest_id(), 1 + kIdWindowSize);
  EXPECT_TRUE(execute_payout(2, 1));
}

TEST_F(LedgerTest, RejectsFieldsOutOfRange) {
  EXPECT_EQ(get_error_code(execute_payout(2, -1)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(execute_payout(2, kMaxAmount + 1)), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(ledger_.execute_transaction({2, kPlayerCount, TransactionKind::kDeposit, 1}));
}

TEST_F(LedgerTest, ExecutesRevertedIdAgain) {
  ledger_.revert_entry(execute_payout(2, 50).value());
  EXPECT_EQ(execute_payout(2, 1).value().balance, 101);
}

TEST_F(LedgerTest, RejectsReplayOfDuplicateOrWrongBalance) {
  const LedgerEntry entry{{2, kPlayer, TransactionKind::kPayout, 5}, 105};
  EXPECT_TRUE(ledger_.replay_entry(entry));
  EXPECT_EQ(get_error_code(ledger_.replay_entry({entry.transaction, 110})), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(ledger_.replay_entry({{3, kPlayer, TransactionKind::kBet, 5}, 99})),
            ErrorCode::kCorruption);
}

TEST_F(LedgerTest, FindsAcknowledgmentsDespiteFormatting) {
  EXPECT_EQ(check_text(format_acknowledgment({1, 100})).value().found_count, 1U);
  EXPECT_EQ(check_text("\uFEFF1 100\r\n\r\n1 100").value().found_count, 2U);
}

TEST_F(LedgerTest, RejectsLostAlteredOrMalformedAcknowledgment) {
  EXPECT_EQ(get_error_code(check_text("2 100\n")), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(check_text("1 100\n2 100")), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(check_text("1 101\n")), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(check_text("1 100 x\n")), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rwal::wallet
