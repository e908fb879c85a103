#include "wallet/audit.h"

#include <sstream>

#include "wallet/database.h"
#include "wallet/log_entries.h"

namespace rwal::wallet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

Result<Lsn> recompute_ledger(Client& client, const std::string& database_path, Timeout timeout,
                             Ledger& ledger) {
  RWAL_ASSIGN_OR_RETURN(Database database, Database::open_for_reading(database_path));
  RWAL_ASSIGN_OR_RETURN(const Lsn checkpoint_lsn, database.load_checkpoint(ledger));
  RWAL_ASSIGN_OR_RETURN(const Lsn end_lsn, get_replay_end_lsn(client, checkpoint_lsn, timeout));
  RWAL_ASSIGN_OR_RETURN(auto replayer, LogReplayer::open(client, ledger, checkpoint_lsn));
  while (replayer.get_applied_lsn() < end_lsn) RWAL_RETURN_IF_ERROR(replayer.replay_commits(timeout));
  return replayer.get_applied_lsn();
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
      return make_error(ErrorCode::kInvalidArgument, "line {} is {:?}, expected ID BALANCE", line_number,
                        line);
    }
    if (receipt.id < ledger.get_window_start_id()) {
      ++counts.expired_count;
    } else if (ledger.find_receipt(receipt.id) == receipt) {
      ++counts.found_count;
    } else {
      return make_error(ErrorCode::kCorruption,
                        "line {}: the ledger lacks the acknowledged id={} with balance={}", line_number,
                        receipt.id, receipt.balance);
    }
  }
  if (!input.eof()) return make_error(ErrorCode::kIoError, "cannot read the file");
  return counts;
}

}  // namespace rwal::wallet
