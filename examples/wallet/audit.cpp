#include "audit.h"

#include <algorithm>
#include <sstream>

#include "database.h"
#include "protocol.h"

namespace rwal::wallet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

Result<Position> replay_entries(const Client& client, const Position& position, Timeout timeout,
                                const std::function<Result<void>(const LedgerEntry&)>& handle_entry) {
  return replay_log(client, position,
                    {.name = kEngineName, .commit_prefix = std::string(kEntryTag), .timeout = timeout},
                    [&](const Position&, std::span<const Record> records) {
                      const std::optional<LedgerEntry> entry = decode_entry(records);
                      return entry ? handle_entry(*entry) : Result<void>();
                    });
}

}  // namespace

Result<Position> recompute_ledger(const Client& client, const std::string& database_path, Timeout timeout,
                                  Ledger& ledger) {
  RWAL_ASSIGN_OR_RETURN(Database database, Database::open_for_reading(database_path));
  RWAL_ASSIGN_OR_RETURN(const Position checkpoint, database.load_checkpoint(ledger));
  return replay_entries(client, checkpoint, timeout, std::bind_front(&Ledger::replay_entry, &ledger));
}

std::string format_acknowledgment(const Receipt& receipt) {
  return fmt::format("{} {}\n", receipt.id, receipt.balance);
}

Result<AcknowledgmentSnapshot> AcknowledgmentSnapshot::read_file(const std::string& path) {
  AcknowledgmentSnapshot snapshot;
  snapshot.file_.open(path);
  for (std::string line; std::getline(snapshot.file_, line);)
    snapshot.text_.append(line).append(snapshot.file_.eof() ? "" : "\n");
  if (!snapshot.file_.eof()) return format_failure(ErrorCode::kIoError, "{:?}: cannot read the file", path);
  if (snapshot.text_.empty() || snapshot.text_.ends_with('\n')) snapshot.file_.close();
  return snapshot;
}

std::istringstream AcknowledgmentSnapshot::take_lines() {
  file_.clear();
  if (std::string rest; std::getline(file_, rest)) text_.append(rest).append(file_.eof() ? "" : "\n");
  return std::istringstream(std::move(text_));
}

Result<AcknowledgmentCounts> check_acknowledgments(const Ledger& ledger, std::istream& input) {
  AcknowledgmentCounts counts;
  std::istringstream fields;
  std::string line;
  for (uint64_t line_number = 1; std::getline(input, line); ++line_number) {
    const std::string_view hint =
        input.eof() ? "; it has no line break, so delete it if a killed process left it incomplete" : "";
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    fields.clear();
    fields.str(line);
    if ((fields >> std::ws).eof()) continue;
    Receipt receipt;
    if (!(fields >> receipt.id >> receipt.balance) || !(fields >> std::ws).eof()) {
      return format_failure(ErrorCode::kInvalidArgument, "line {} is {:?}, expected ID BALANCE{}",
                            line_number, line, hint);
    }
    if (ledger.is_expired(receipt.id)) {
      counts.expired_receipts.push_back(receipt);
    } else if (ledger.find_receipt(receipt.id) == receipt) {
      ++counts.found_count;
    } else {
      return format_failure(ErrorCode::kCorruption,
                            "line {}: the ledger lacks the acknowledged id={} with balance={}{}", line_number,
                            receipt.id, receipt.balance, hint);
    }
  }
  return counts;
}

Result<void> find_receipts_in_log(const Client& client, std::vector<Receipt> receipts, Timeout timeout) {
  if (receipts.empty()) return {};
  std::ranges::sort(receipts, {}, &Receipt::id);
  std::vector<bool> is_found(receipts.size());
  const auto match_entry = [&](const LedgerEntry& entry) -> Result<void> {
    for (const Receipt& receipt :
         std::ranges::equal_range(receipts, entry.transaction.id, {}, &Receipt::id)) {
      const size_t index = &receipt - receipts.data();
      if (is_found[index])
        return format_failure(ErrorCode::kCorruption, "the log has id={} twice", receipt.id);
      if (receipt.balance != entry.balance) {
        return format_failure(ErrorCode::kCorruption,
                              "id={} has balance={} in the log, but acknowledged_balance={}", receipt.id,
                              entry.balance, receipt.balance);
      }
      is_found[index] = true;
    }
    return {};
  };
  if (const auto end = replay_entries(client, {}, timeout, match_entry); !end) {
    return format_failure(end.error().code, "cannot confirm {} payouts whose receipts have expired: {}",
                          receipts.size(), end.error().message);
  }
  const size_t index = std::find(is_found.begin(), is_found.end(), false) - is_found.begin();
  if (index == receipts.size()) return {};
  return format_failure(ErrorCode::kCorruption, "the log lacks the acknowledged id={} with balance={}",
                        receipts[index].id, receipts[index].balance);
}

}  // namespace rwal::wallet
