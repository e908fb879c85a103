#include "ledger.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "hash.h"

namespace rwal::wallet {
namespace {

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

// The last page is partly used.
Ledger::Ledger(uint64_t window_size) : max_page_count_(window_size / kIdsPerPage + 1) {
  // Rehashing would pause all transactions.
  receipt_pages_.reserve(2 * max_page_count_);
}

Result<LedgerEntry> Ledger::execute_transaction(const Transaction& transaction) {
  if (is_expired(transaction.id)) {
    return format_failure(ErrorCode::kExpired, "id={} may have been executed, and its receipt has expired",
                          transaction.id);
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
  store_receipt(entry.get_receipt(), transaction.compute_fingerprint());
  return entry;
}

void Ledger::confirm_transaction(uint64_t id) {
  highest_confirmed_id_ = std::max(highest_confirmed_id_, id);
  ReceiptPage& page = receipt_pages_.at(id / kIdsPerPage);
  if (page.confirmed_ids.none()) confirmed_page_indexes_.push_back(id / kIdsPerPage);
  page.confirmed_ids.set(id % kIdsPerPage);
  if (confirmed_page_indexes_.size() > max_page_count_) expire_oldest_page();
}

void Ledger::expire_oldest_page() {
  const auto entry = receipt_pages_.find(confirmed_page_indexes_.front());
  confirmed_page_indexes_.pop_front();
  auto& [page_index, page] = *entry;
  for (uint64_t offset = 0; offset < kIdsPerPage; ++offset) {
    const uint64_t id = page_index * kIdsPerPage + offset;
    if (page.confirmed_ids[offset]) expired_ids_.add_range({id, id + 1});
  }
  page.executed_ids &= ~std::exchange(page.confirmed_ids, {});
  if (page.executed_ids.none()) receipt_pages_.erase(entry);
}

void Ledger::revert_entry(const LedgerEntry& entry) {
  const uint64_t id = entry.transaction.id;
  balances_[entry.transaction.player] -= entry.get_balance_change();
  highest_id_ = highest_confirmed_id_;
  if (receipt_pages_.at(id / kIdsPerPage).executed_ids.reset(id % kIdsPerPage).none())
    receipt_pages_.erase(id / kIdsPerPage);
}

Result<void> Ledger::replay_entry(const LedgerEntry& entry) {
  // `expired_ids_` is not checked, because it can include an unused id that another instance has accepted.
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
  if (page == receipt_pages_.end() || !page->second.executed_ids[id % kIdsPerPage]) return std::nullopt;
  return Receipt{id, page->second.balances[id % kIdsPerPage]};
}

bool Ledger::has_id_conflict(const Transaction& transaction) const {
  if (!find_receipt(transaction.id)) return false;
  const uint32_t fingerprint =
      receipt_pages_.at(transaction.id / kIdsPerPage).fingerprints[transaction.id % kIdsPerPage];
  return fingerprint != 0 && fingerprint != transaction.compute_fingerprint();
}

void Ledger::store_receipt(const Receipt& receipt, uint32_t fingerprint) {
  ReceiptPage& page = receipt_pages_[receipt.id / kIdsPerPage];
  page.balances[receipt.id % kIdsPerPage] = receipt.balance;
  page.fingerprints[receipt.id % kIdsPerPage] = fingerprint;
  page.executed_ids.set(receipt.id % kIdsPerPage);
  highest_id_ = std::max(highest_id_, receipt.id);
}

}  // namespace rwal::wallet
