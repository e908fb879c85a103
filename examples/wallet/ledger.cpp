#include "ledger.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "hash.h"

namespace rwal::wallet {
namespace {

/// The last page is partly used.
constexpr uint64_t kMaxPageCount = kIdWindowSize / kIdsPerPage + 1;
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

uint32_t Transaction::compute_fingerprint() const {
  const uint64_t hash = hash_values({id, player, static_cast<uint64_t>(kind), static_cast<uint64_t>(amount)});
  return std::max(static_cast<uint32_t>(hash), 1U);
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
  if (!receipt_pages_.empty() && transaction.id > highest_id_ + kMaxIdIncrease) {
    return format_failure(ErrorCode::kInvalidArgument, "id={} is more than {} above highest_id={}",
                          transaction.id, kMaxIdIncrease, highest_id_);
  }
  const uint64_t page_index = transaction.id / kIdsPerPage;
  const size_t receipt_count = get_receipt_count(page_index);
  RWAL_RETURN_IF_ERROR(admission_.admit_request(
      {.id = transaction.id,
       .highest_id = highest_id_,
       .needs_page = receipt_count == 0,
       .continues_dense_page =
           receipt_count >= kDenseReceiptCount || get_receipt_count(page_index - 1) >= kDenseReceiptCount}));
  return apply_transaction(transaction);
}

size_t Ledger::get_receipt_count(uint64_t page_index) const {
  const auto page = receipt_pages_.find(page_index);
  return page == receipt_pages_.end() ? 0 : page->second.receipt_count;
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
  store_receipt(entry.get_receipt(), transaction.compute_fingerprint());
  return entry;
}

void Ledger::confirm_transaction(uint64_t id) {
  highest_confirmed_id_ = std::max(highest_confirmed_id_, id);
  const auto page = receipt_pages_.find(id / kIdsPerPage);
  if (page == receipt_pages_.end() || std::exchange(page->second.has_confirmed_receipt, true)) return;
  for (++confirmed_page_count_; confirmed_page_count_ > kMaxPageCount;) {
    const auto lowest = receipt_pages_.extract(receipt_pages_.begin());
    window_start_id_ = (lowest.key() + 1) * kIdsPerPage;
    admission_.update_page(lowest.key(), /*is_sparse=*/false);
    if (lowest.mapped().has_confirmed_receipt) --confirmed_page_count_;
  }
}

void Ledger::revert_entry(const LedgerEntry& entry) {
  balances_[entry.transaction.player] -= entry.get_balance_change();
  highest_id_ = highest_confirmed_id_;
  const auto page = receipt_pages_.find(entry.transaction.id / kIdsPerPage);
  if (page == receipt_pages_.end()) return;
  page->second.balances[entry.transaction.id % kIdsPerPage] = kNoReceipt;
  const size_t receipt_count = --page->second.receipt_count;
  admission_.update_page(page->first, /*is_sparse=*/receipt_count != 0 && receipt_count < kDenseReceiptCount);
  if (receipt_count == 0) receipt_pages_.erase(page);
}

Result<void> Ledger::replay_entry(const LedgerEntry& entry) {
  // The window is not checked, because it may have moved between the execution and the confirmation.
  const auto computed = apply_transaction(entry.transaction);
  if (!computed)
    return format_failure(ErrorCode::kCorruption, "invalid log entry: {}", computed.error().message);
  confirm_transaction(entry.transaction.id);
  if (computed->balance == entry.balance) return {};
  return format_failure(ErrorCode::kCorruption,
                        "id={} of player={} has recorded_balance={}, but computed_balance={}",
                        entry.transaction.id, entry.transaction.player, entry.balance, computed->balance);
}

Result<void> Ledger::restore_receipt(const Receipt& receipt, uint32_t fingerprint) {
  if (find_receipt(receipt.id))
    return format_failure(ErrorCode::kCorruption, "id={} has two receipts", receipt.id);
  store_receipt(receipt, fingerprint);
  confirm_transaction(receipt.id);
  return {};
}

std::optional<Receipt> Ledger::find_receipt(uint64_t id) const {
  const auto page = receipt_pages_.find(id / kIdsPerPage);
  if (page == receipt_pages_.end() || page->second.balances[id % kIdsPerPage] == kNoReceipt)
    return std::nullopt;
  return Receipt{id, page->second.balances[id % kIdsPerPage]};
}

bool Ledger::has_id_conflict(const Transaction& transaction) const {
  if (!find_receipt(transaction.id)) return false;
  const uint32_t fingerprint =
      receipt_pages_.at(transaction.id / kIdsPerPage).fingerprints[transaction.id % kIdsPerPage];
  return fingerprint != 0 && fingerprint != transaction.compute_fingerprint();
}

void Ledger::store_receipt(const Receipt& receipt, uint32_t fingerprint) {
  if (receipt.id < window_start_id_) return;
  ReceiptPage& page = receipt_pages_[receipt.id / kIdsPerPage];
  page.balances[receipt.id % kIdsPerPage] = receipt.balance;
  page.fingerprints[receipt.id % kIdsPerPage] = fingerprint;
  ++page.receipt_count;
  if (page.receipt_count == 1 || page.receipt_count == kDenseReceiptCount)
    admission_.update_page(receipt.id / kIdsPerPage, /*is_sparse=*/page.receipt_count == 1);
  highest_id_ = std::max(highest_id_, receipt.id);
}

}  // namespace rwal::wallet
