#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "database.h"
#include "log_entries.h"
#include "spinning_mutex.h"

namespace rwal::wallet {

/// The wallet. It executes each transaction in memory at once, so that the next one can depend on it, and
/// reveals the result only after the log confirms it. One thread at a time calls it and its host.
class WalletEngine final : public PipelinedEngine {
 public:
  explicit WalletEngine(Database database) : database_(std::move(database)) {}

  /// Commits the transaction's entry together with `documents`, which are opaque records for auditors.
  /// A repeated id changes nothing and gets its first receipt, or kInvalidArgument if another field differs.
  /// An id whose receipt has expired fails with kExpired.
  /// After any other error, kOutcomeUnknown included, it is safe to submit the id again, to any instance.
  void submit_transaction(EngineHost& host, const Transaction& transaction, std::span<const Record> documents,
                          ReceiptCallback callback);
  /// Linearizable. The receipt has the balance, and the highest id that the wallet has executed.
  void read_balance(EngineHost& host, uint32_t player, ReceiptCallback callback);

  /// Includes transactions that are not confirmed yet.
  [[nodiscard]] const Ledger& get_ledger() const { return ledger_; }

  Result<Position> load_checkpoint() override { return database_.load_checkpoint(ledger_); }
  Result<void> apply_commit(const Position& position, std::span<const Record> records) override;
  Result<void> save_checkpoint(const Position& position) override;
  void discard_unconfirmed() override;

 private:
  struct PendingRequest {
    LedgerEntry entry;
    ReceiptCallback callback;
    bool is_repeated = false;
    bool has_id_conflict = false;
  };

  void finish_request(PendingRequest& pending, const Result<Lsn>& lsn);
  void remove_confirmed_requests();
  void add_unsaved_entry(const LedgerEntry& entry, Lsn lsn);

  Database database_;
  Ledger ledger_;
  std::vector<Record> records_;
  std::deque<PendingRequest> pending_requests_;
  alignas(64) std::atomic<size_t> confirmed_count_ = 0;  ///< Of the first elements of `pending_requests_`.

  // A checkpoint takes the confirmed entries from here and never reads `ledger_`, so transactions continue.
  SpinningMutex unsaved_mutex_;
  std::deque<LedgerEntry> unsaved_entries_;  ///< A growing vector would delay confirmations while it copies.
  Lsn last_entry_lsn_;
};

}  // namespace rwal::wallet
