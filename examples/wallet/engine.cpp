#include "engine.h"

#include <algorithm>

namespace rwal::wallet {
namespace {

/// In requests. Each removal takes a cache line from the thread that confirms them.
constexpr size_t kRemovalInterval = 128;

}  // namespace

void WalletEngine::submit_transaction(EngineHost& host, const Transaction& transaction,
                                      std::span<const Record> documents, ReceiptCallback callback) {
  if (pending_requests_.size() % kRemovalInterval == 0) remove_confirmed_requests();
  EntryRecord record;
  if (const auto receipt = ledger_.find_receipt(transaction.id)) {
    // The first execution may be unconfirmed. The confirmation of any later commit implies its own.
    pending_requests_.push_back({{transaction, receipt->balance},
                                 std::move(callback),
                                 /*is_repeated=*/true,
                                 ledger_.has_id_conflict(transaction)});
    records_ = {kEntryTag};
  } else {
    const auto entry = ledger_.execute_transaction(transaction);
    if (!entry) return callback(make_error(entry.error()));
    pending_requests_.push_back({*entry, std::move(callback)});
    record = encode_entry(*entry);
    records_ = {Record(record.data(), record.size())};
    records_.insert(records_.end(), documents.begin(), documents.end());
  }
  host.submit_commit(records_, [this, &pending = pending_requests_.back()](const Result<Lsn>& lsn) {
    finish_request(pending, lsn);
  });
}

void WalletEngine::read_balance(EngineHost& host, uint32_t player, ReceiptCallback callback) {
  if (const auto valid = validate_player(player); !valid) return callback(make_error(valid.error()));
  // The balance may include unconfirmed transactions, and another instance may have taken over.
  const Receipt receipt{ledger_.get_highest_id(), ledger_.get_balance(player)};
  host.confirm_read([receipt, callback = std::move(callback)](const Result<void>& status) {
    status ? callback(receipt) : callback(make_error(status.error()));
  });
}

Result<void> WalletEngine::apply_commit(const Position& position, std::span<const Record> records) {
  if (const std::optional<LedgerEntry> entry = decode_entry(records)) {
    RWAL_RETURN_IF_ERROR(ledger_.replay_entry(*entry));
    add_unsaved_entry(*entry, position.lsn);
  }
  return {};
}

Result<void> WalletEngine::save_checkpoint(const Position& position) {
  std::unique_lock lock(unsaved_mutex_);
  const std::deque<LedgerEntry> entries = std::exchange(unsaved_entries_, {});
  const Lsn lsn = std::max(position.lsn, last_entry_lsn_);
  lock.unlock();
  return database_.write_checkpoint(std::vector(entries.begin(), entries.end()), {position.log_id, lsn});
}

void WalletEngine::discard_unconfirmed() {
  remove_confirmed_requests();
  for (; !pending_requests_.empty(); pending_requests_.pop_back()) {
    if (!pending_requests_.back().is_repeated) ledger_.revert_entry(pending_requests_.back().entry);
  }
}

void WalletEngine::finish_request(PendingRequest& pending, const Result<Lsn>& lsn) {
  // The callback may own a connection, which must not wait for the removal of `pending`.
  const ReceiptCallback callback = std::exchange(pending.callback, {});
  if (!lsn) return callback(make_error(lsn.error()));
  if (!pending.is_repeated) add_unsaved_entry(pending.entry, *lsn);
  if (pending.has_id_conflict) {
    callback(format_failure(ErrorCode::kInvalidArgument,
                            "id={} is already used with another player, kind or amount",
                            pending.entry.transaction.id));
  } else {
    callback(pending.entry.get_receipt());
  }
  ++confirmed_count_;
}

void WalletEngine::remove_confirmed_requests() {
  if (confirmed_count_ == 0) return;
  for (size_t count = confirmed_count_.exchange(0); count != 0; --count) {
    if (const PendingRequest& request = pending_requests_.front(); !request.is_repeated)
      ledger_.confirm_transaction(request.entry.transaction.id);
    pending_requests_.pop_front();
  }
}

void WalletEngine::add_unsaved_entry(const LedgerEntry& entry, Lsn lsn) {
  const std::scoped_lock lock(unsaved_mutex_);
  unsaved_entries_.push_back(entry);
  last_entry_lsn_ = lsn;
}

}  // namespace rwal::wallet
