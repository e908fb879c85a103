#pragma once

#include <fstream>
#include <sstream>

#include "log_entries.h"

namespace rwal::wallet {

/// Fills the empty `ledger` from the checkpoint and the log, and returns its lsn. Fails with kCorruption
/// unless every recorded balance equals the one computed from the amounts, and every remembered id occurs
/// once.
Result<Position> recompute_ledger(const Client& client, const std::string& database_path, Timeout timeout,
                                  Ledger& ledger);

/// Returns one line of an acknowledgment file.
std::string format_acknowledgment(const Receipt& receipt);

/// The lines that a file has at one time. Create it before the replay, which then includes all their payouts
/// even if the file grows.
class AcknowledgmentSnapshot {
 public:
  static Result<AcknowledgmentSnapshot> read_file(const std::string& path);

  /// Completes a last line that had no line break, with what the file has received since.
  std::istringstream take_lines();

 private:
  std::ifstream file_;
  std::string text_;
};

struct AcknowledgmentCounts {
  uint64_t found_count = 0;
  std::vector<Receipt> expired_receipts;  ///< Only the log can confirm them.
};

/// Fails with kCorruption unless `ledger` has the receipt of each line of `input` that is in its window.
Result<AcknowledgmentCounts> check_acknowledgments(const Ledger& ledger, std::istream& input);

/// Replays the log from lsn 1. Fails with kCorruption unless it has exactly one entry for the id of each of
/// `receipts`, with that balance.
Result<void> find_receipts_in_log(const Client& client, std::vector<Receipt> receipts, Timeout timeout);

}  // namespace rwal::wallet
