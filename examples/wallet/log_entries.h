#pragma once

#include <array>

#include "rwal/client.h"
#include "wallet/ledger.h"

namespace rwal::wallet {

inline constexpr std::string_view kEntryTag = "wallet/1";

/// The first record of a transaction's commit: `kEntryTag` and the little-endian fields of the entry.
using EntryRecord = std::array<char, kEntryTag.size() + sizeof(LedgerEntry)>;

EntryRecord encode_entry(const LedgerEntry& entry);

/// Returns the log's commit_lsn. Fails with kLogMismatch if that is below `checkpoint_lsn`.
Result<Lsn> get_replay_end_lsn(Client& client, Lsn checkpoint_lsn, Timeout timeout);

/// Applies the log to a ledger. It skips commits that hold no entry, such as heartbeats.
class LogReplayer {
 public:
  /// `ledger` holds the commits through `applied_lsn`.
  static Result<LogReplayer> open(Client& client, Ledger& ledger, Lsn applied_lsn);

  /// Applies the next commits, if any arrive within `timeout`. Returns their entries, which are valid until
  /// the next call.
  Result<std::span<const LedgerEntry>> replay_commits(Timeout timeout);
  [[nodiscard]] Lsn get_applied_lsn() const { return applied_lsn_; }

 private:
  LogReplayer(Reader reader, Ledger& ledger, Lsn applied_lsn)
      : reader_(std::move(reader)), ledger_(&ledger), applied_lsn_(applied_lsn) {}

  Reader reader_;
  Ledger* ledger_;
  Lsn applied_lsn_;
  std::vector<LedgerEntry> entries_;
};

}  // namespace rwal::wallet
