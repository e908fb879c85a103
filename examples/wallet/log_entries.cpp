#include "wallet/log_entries.h"

#include <bit>
#include <cstring>

namespace rwal::wallet {

static_assert(std::endian::native == std::endian::little &&
              std::has_unique_object_representations_v<LedgerEntry>);

EntryRecord encode_entry(const LedgerEntry& entry) {
  EntryRecord record{};
  kEntryTag.copy(record.data(), kEntryTag.size());
  std::memcpy(&record[kEntryTag.size()], &entry, sizeof(entry));
  return record;
}

Result<Lsn> get_replay_end_lsn(Client& client, Lsn checkpoint_lsn, Timeout timeout) {
  RWAL_ASSIGN_OR_RETURN(const Lsn commit_lsn, client.get_commit_lsn(timeout));
  if (commit_lsn >= checkpoint_lsn) return commit_lsn;
  return make_error(ErrorCode::kLogMismatch,
                    "the database belongs to another log: checkpoint_lsn={} exceeds commit_lsn={}",
                    checkpoint_lsn, commit_lsn);
}

Result<LogReplayer> LogReplayer::open(Client& client, Ledger& ledger, Lsn applied_lsn) {
  RWAL_ASSIGN_OR_RETURN(Reader reader, client.open_reader({.from_lsn = applied_lsn + 1}));
  return LogReplayer(std::move(reader), ledger, applied_lsn);
}

Result<std::span<const LedgerEntry>> LogReplayer::replay_commits(Timeout timeout) {
  RWAL_ASSIGN_OR_RETURN(const auto commits, reader_.read_commits(timeout));
  entries_.clear();
  for (const Commit& commit : commits) {
    if (const Record record = commit.records.front();
        record.size() == sizeof(EntryRecord) && record.starts_with(kEntryTag)) {
      LedgerEntry& entry = entries_.emplace_back();
      std::memcpy(&entry, &record[kEntryTag.size()], sizeof(entry));
      RWAL_RETURN_IF_ERROR(ledger_->replay_entry(entry));
    }
    applied_lsn_ = commit.lsn;
  }
  return entries_;
}

}  // namespace rwal::wallet
