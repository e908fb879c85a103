#include "audit.h"

#include <sstream>

#include "database.h"
#include "protocol.h"

namespace rwal::wallet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

Result<Position> recompute_ledger(const Client& client, const std::string& database_path, Timeout timeout,
                                  Ledger& ledger) {
  RWAL_ASSIGN_OR_RETURN(Database database, Database::open_for_reading(database_path));
  RWAL_ASSIGN_OR_RETURN(const Position checkpoint, database.load_checkpoint(ledger));
  return replay_log(client, checkpoint,
                    {.name = kEngineName, .commit_prefix = std::string(kEntryTag), .timeout = timeout},
                    [&](const Position&, std::span<const Record> records) {
                      const std::optional<LedgerEntry> entry = decode_entry(records);
                      return entry ? ledger.replay_entry(*entry) : Result<void>();
                    });
}

std::string format_acknowledgment(const Receipt& receipt) {
  return fmt::format("{} {}\n", receipt.id, receipt.balance);
}

Result<AcknowledgmentCounts> check_acknowledgments(const Ledger& ledger, std::istream& input) {
  AcknowledgmentCounts counts;
  std::istringstream fields;
  std::string line;
  // A killed process can leave a partial last line, which has no line break.
  for (uint64_t line_number = 1; std::getline(input, line).good(); ++line_number) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    fields.clear();
    fields.str(line);
    if ((fields >> std::ws).eof()) continue;
    Receipt receipt;
    if (!(fields >> receipt.id >> receipt.balance) || !(fields >> std::ws).eof()) {
      return format_failure(ErrorCode::kInvalidArgument, "line {} is {:?}, expected ID BALANCE", line_number,
                            line);
    }
    if (receipt.id < ledger.get_window_start_id()) {
      ++counts.expired_count;
    } else if (ledger.find_receipt(receipt.id) == receipt) {
      ++counts.found_count;
    } else {
      return format_failure(ErrorCode::kCorruption,
                            "line {}: the ledger lacks the acknowledged id={} with balance={}", line_number,
                            receipt.id, receipt.balance);
    }
  }
  if (!input.eof()) return format_failure(ErrorCode::kIoError, "cannot read the file");
  return counts;
}

}  // namespace rwal::wallet
