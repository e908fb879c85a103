#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "rwal/client.h"
#include "wallet/database.h"

namespace rwal::wallet {

inline constexpr std::string_view kConsumerPrefix = "wallet-";

struct CheckpointOptions {
  std::string consumer;  ///< Unique to this instance. Starts with `kConsumerPrefix`.
  Duration interval = std::chrono::seconds(2);
  /// Removes the consumer of another instance that has not advanced for this long while the log requests a
  /// checkpoint. That prevents `log_full` after a failure, but can leave one SQLite file as the only copy of
  /// the balances, so it is off by default. Set it if that file is backed up (journal/wallet-checkpoints.md).
  std::optional<Duration> eviction_timeout;
};

/// Writes confirmed entries to the database on its own thread, and then advances the consumer. It never reads
/// the engine's ledger, so the engine does not stop. Thread-safe.
class Checkpointer {
 public:
  /// `database` holds the commits through `lsn`.
  Checkpointer(Client client, Database database, CheckpointOptions options, Lsn lsn);

  /// `entries` are all entries after those of the previous call through `lsn`.
  void add_entries(std::span<const LedgerEntry> entries, Lsn lsn);
  /// Returns the `lsn` of the last `add_entries`.
  [[nodiscard]] Lsn get_confirmed_lsn() const;
  /// Fails once the database has failed. No checkpoint follows.
  [[nodiscard]] Result<void> get_status() const;
  /// Writes a final checkpoint. Call it at most once.
  void finish_checkpoints();

 private:
  Result<void> run_checkpoints(const std::stop_token& stop_token);
  Result<void> write_checkpoint();
  void evict_stalled_consumers(Duration eviction_timeout);

  Client client_;
  Database database_;
  CheckpointOptions options_;
  Lsn checkpoint_lsn_;
  std::map<std::string, std::pair<Lsn, TimePoint>> consumer_advances_;

  // Guarded by `mutex_`.
  mutable std::mutex mutex_;
  std::deque<LedgerEntry> entries_;  ///< A growing vector would delay confirmations while it copies.
  Lsn confirmed_lsn_;
  Result<void> status_;

  std::jthread thread_;
};

}  // namespace rwal::wallet
