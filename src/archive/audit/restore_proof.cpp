#include "archive/audit/restore_proof.h"

#include "archive/audit/range_proof.h"
#include "archive/audit/token_matcher.h"
#include "rwal/utc_time.h"

namespace rwal {
namespace {

/// Proves that `batch` holds `lsn` in the history of `tokens`.
Result<void> prove_batch(ArchiveReader& reader, std::span<const DigestToken> tokens, const Batch& batch,
                         Lsn lsn) {
  RWAL_ASSIGN_OR_RETURN(const RangeProof proof, prove_range(reader, tokens, {lsn, lsn}));
  RWAL_RETURN_IF_ERROR(proof.completeness);
  ProvedBatches expected;
  expected.add_batch(HashedBatch(batch));
  if (proof.batches == std::vector{expected}) return {};
  return make_error(ErrorCode::kCorruption,
                    "batch_index={} with lsn={} differs from the history of the token", batch.get_index(),
                    lsn);
}

}  // namespace

Result<void> prove_restored_prefix(ArchiveReader& reader, std::vector<DigestToken> tokens,
                                   const RestoredPrefix& prefix) {
  const DigestToken last_token = select_last_token(tokens);
  // A proof can change the view of its reader.
  ArchiveReader proof_reader = reader;
  if (const BatchIndex index = prefix.view.head.get_index();
      index <= last_token.batch_index && index > prefix.view.extent.expired.get_index()) {
    ArchiveReader prefix_reader = reader;
    prefix_reader.set_view(prefix.view);
    RWAL_ASSIGN_OR_RETURN(tokens.emplace_back(), create_store_token(prefix_reader));
  }
  const Lsn end_lsn = std::min(prefix.last_lsn, last_token.lsn);
  if (const Lsn lsn = prefix.view.head.position.lsn + 1; prefix.uncut_batch && lsn <= end_lsn)
    return prove_batch(proof_reader, tokens, *prefix.uncut_batch, lsn);
  // Without a time the query selects no commit, and only the tokens are compared.
  const CommitQuery query = prefix.max_unix_time
                                ? CommitQuery{end_lsn, last_token.lsn, {}, prefix.max_unix_time}
                                : CommitQuery{Lsn{1}, Lsn{0}};
  RWAL_ASSIGN_OR_RETURN(const RangeProof proof, prove_range(proof_reader, tokens, query));
  RWAL_RETURN_IF_ERROR(proof.completeness);
  Lsn selected_lsn;
  RWAL_RETURN_IF_ERROR(read_proved_commits(proof_reader, proof, [&](std::span<const Commit> commits) {
    if (!commits.empty()) selected_lsn = commits.back().lsn;
    return Result<void>();
  }));
  if (!prefix.max_unix_time || selected_lsn == end_lsn) return {};
  return make_error(
      ErrorCode::kCorruption,
      "the archive's headers select lsn={} for time={}, which contradicts the history of the token",
      prefix.last_lsn, format_utc_time(UtcTime(*prefix.max_unix_time)));
}

}  // namespace rwal
