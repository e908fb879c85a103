#pragma once

#include "archive/audit/digest_token.h"

namespace rwal {

struct LsnRange {
  Lsn first;
  Lsn last;

  friend bool operator==(const LsnRange&, const LsnRange&) = default;
};

struct AuditOptions {
  std::vector<DigestToken> tokens;
  BatchIndex first_index;  ///< Earlier batches are skipped. Not with a token.
  /// Receives the verified and the total number of log bytes.
  std::function<void(uint64_t, uint64_t)> report_progress;
  /// Receives the batches in order, and can start again. They are proved only if the audit succeeds.
  std::function<void(const Batch&)> handle_batch;
  ChainPoint proved_expiry;  ///< By a token of another branch. See shared_expiry.h.
};

struct AuditReport {
  ChainPoint expired;  ///< As a verified control record states.
  Lsn last_lsn;
  std::vector<LsnRange> gaps;
  /// An object outside the verified history that has other content for some of its batches.
  std::optional<std::string> conflicting_key;
};

/// Downloads and verifies the whole history. With tokens it trusts nothing in the store, and an expiry that
/// they do not cover is a loss. Fails with kCorruption for damage, a loss, a header that contradicts the
/// batches, or a history that differs from that of a token.
Result<AuditReport> audit_archive(ArchiveReader& reader, const AuditOptions& options = {});

/// Fails if `view` states a gap that `report` lacks. By default a restored log serves no history before it.
Result<void> check_gap_end(const ArchiveView& view, const AuditReport& report);

/// Returns a line for the expired history, for each gap, and for a conflict.
std::string format_audit_report(const AuditReport& report);

}  // namespace rwal
