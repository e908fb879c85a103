#include "ledger.h"

#include <limits>

namespace rwal::wallet {
namespace {

constexpr uint64_t kIdsPerPage = 4096;
constexpr int64_t kNoReceipt = -2;
constexpr uint64_t kMaxId = std::numeric_limits<int64_t>::max();

Result<void> validate_transaction(const Transaction& transaction) {
  const auto& [id, player, kind, amount] = transaction;
  if (id > kMaxId) return format_failure(ErrorCode::kInvalidArgument, "id={} exceeds {}", id, kMaxId);
  RWAL_RETURN_IF_ERROR(validate_player(player));
  if (kind > TransactionKind::kPayout)
    return format_failure(ErrorCode::kInvalidArgument, "kind={} must be 0, 1 or 2",
                          static_cast<uint32_t>(kind));
  if (amount < 1 || amount > kMaxAmount) {
    return format_failure(ErrorCode::kInvalidArgument, "amount={} must be from 1 to {}", amount, kMaxAmount);
  }
  return {};
}

}  // namespace

Result<void> validate_player(uint32_t player) {
  if (player < kPlayerCount) return {};
  return format_failure(ErrorCode::kInvalidArgument, "player={} must be below {}", player, kPlayerCount);
}

int64_t LedgerEntry::get_balance_change() const {
  if (balance == Receipt::kDeclined) return 0;
  return transaction.kind == TransactionKind::kBet ? -transaction.amount : transaction.amount;
}

Result<LedgerEntry> Ledger::execute_transaction(const Transaction& transaction) {
  if (transaction.id < get_window_start_id()) {
    return format_failure(ErrorCode::kExpired, "id={} is below the oldest remembered id={}", transaction.id,
                          get_window_start_id());
  }
  return apply_transaction(transaction);
}

Result<LedgerEntry> Ledger::apply_transaction(const Transaction& transaction) {
  RWAL_RETURN_IF_ERROR(validate_transaction(transaction));
  if (find_receipt(transaction.id)) {
    return format_failure(ErrorCode::kAlreadyExists, "id={} is already executed", transaction.id);
  }
  int64_t& balance = balances_[transaction.player];
  LedgerEntry entry{transaction};
  entry.balance = balance + entry.get_balance_change();
  if (entry.balance < 0) entry.balance = Receipt::kDeclined;
  balance += entry.get_balance_change();
  store_receipt(entry.get_receipt());
  return entry;
}

void Ledger::revert_entry(const LedgerEntry& entry) {
  balances_[entry.transaction.player] -= entry.get_balance_change();
  store_receipt({entry.transaction.id, kNoReceipt});
}

Result<void> Ledger::replay_entry(const LedgerEntry& entry) {
  // The window is not checked, because a reverted entry may have moved it.
  const auto computed = apply_transaction(entry.transaction);
  if (!computed)
    return format_failure(ErrorCode::kCorruption, "invalid log entry: {}", computed.error().message);
  if (computed->balance == entry.balance) return {};
  return format_failure(ErrorCode::kCorruption,
                        "id={} of player={} has recorded_balance={}, but computed_balance={}",
                        entry.transaction.id, entry.transaction.player, entry.balance, computed->balance);
}

Result<void> Ledger::restore_receipt(const Receipt& receipt) {
  if (find_receipt(receipt.id))
    return format_failure(ErrorCode::kCorruption, "id={} has two receipts", receipt.id);
  store_receipt(receipt);
  return {};
}

std::optional<Receipt> Ledger::find_receipt(uint64_t id) const {
  const auto page = receipt_pages_.find(id / kIdsPerPage);
  if (page == receipt_pages_.end() || page->second[id % kIdsPerPage] == kNoReceipt) return std::nullopt;
  return Receipt{id, page->second[id % kIdsPerPage]};
}

void Ledger::store_receipt(const Receipt& receipt) {
  auto& page = receipt_pages_.try_emplace(receipt.id / kIdsPerPage, kIdsPerPage, kNoReceipt).first->second;
  page[receipt.id % kIdsPerPage] = receipt.balance;
  highest_id_ = std::max(highest_id_, receipt.id);
  while (receipt_pages_.begin()->first < get_window_start_id() / kIdsPerPage) {
    receipt_pages_.erase(receipt_pages_.begin());
  }
}

}  // namespace rwal::wallet
