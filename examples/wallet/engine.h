#pragma once

#include <atomic>

#include "wallet/checkpointer.h"
#include "wallet/log_entries.h"

namespace rwal::wallet {

/// The active instance must commit at least this often, or a following instance takes over.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);

/// Receives the receipt once the transaction is confirmed. After an error, kOutcomeUnknown included, it is
/// safe to submit the same id again, to any instance. May run on a network thread, and must not block.
using ReceiptCallback = std::function<void(const Result<Receipt>&)>;

/// One instance of the wallet. It executes each transaction in memory at once, so that the next one can
/// depend on it, and reveals the result only after the log confirms it. One thread calls all methods.
class Engine {
 public:
  Engine(Client client, Timeout timeout) : client_(std::move(client)), timeout_(timeout) {}

  /// Loads the checkpoint, registers the consumer and replays the log. Call it first.
  Result<void> recover_state(const std::string& database_path, const CheckpointOptions& options);
  /// Applies another instance's commits until it falls silent or `is_cancelled` returns true.
  /// Returns the time of its last commit.
  Result<TimePoint> follow_active_instance(const std::function<bool()>& is_cancelled);
  /// Fences the previous instance and applies the remainder of its commits. The calls below require it.
  Result<void> take_over();

  /// Commits the transaction's entry together with `documents`, which are opaque records for auditors.
  /// A repeated id changes nothing and gets its first receipt. An id below the window fails with kExpired.
  void submit_transaction(const Transaction& transaction, std::span<const Record> documents,
                          ReceiptCallback callback);
  /// Call it every `kHeartbeatInterval`. Fails once the instance cannot continue, for example when fenced.
  Result<void> send_heartbeat();
  /// Waits for all callbacks and writes a final checkpoint. Call it last.
  Result<void> shut_down();

  /// Includes transactions that are not confirmed yet.
  [[nodiscard]] const Ledger& get_ledger() const { return ledger_; }

 private:
  Result<void> replay_commits(LogReplayer& replayer, Timeout timeout);
  Result<void> replay_through(Lsn end_lsn);
  void submit_records(std::span<const Record> records, const std::optional<LedgerEntry>& entry,
                      const Receipt& receipt, ReceiptCallback callback);
  Result<void> ensure_writable();
  Result<void> reset_writer();
  void discard_confirmed_entries();

  Client client_;
  Timeout timeout_;
  Ledger ledger_;
  std::deque<LedgerEntry>
      unconfirmed_entries_;  ///< Applied to `ledger_`, but not passed to the checkpointer.
  std::vector<Record> records_;
  Result<void> reset_status_;
  TimePoint next_reset_time_;

  // Outcome callbacks use these, and the destructor of `writer_` waits for the callbacks.
  std::unique_ptr<Checkpointer> checkpointer_;
  std::atomic<size_t> confirmed_count_ = 0;  ///< Of the first entries of `unconfirmed_entries_`.
  std::atomic<bool> needs_reset_ = false;
  std::unique_ptr<Writer> writer_;
};

}  // namespace rwal::wallet
