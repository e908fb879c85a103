#pragma once

#include "archive/audit/commit_query.h"
#include "rwal/client.h"

namespace rwal {

/// Consecutive batches of one chunk.
struct ProvedBatches {
  BatchIndex first_index;
  BatchIndex last_index;
  uint64_t byte_count = 0;
  Digest digest{};  ///< Of a chain over only these batches.

  void add_batch(const HashedBatch& hashed);
  friend bool operator==(const ProvedBatches&, const ProvedBatches&) = default;
};

/// Identifies the commits that a query selects, without holding them in memory.
struct RangeProof {
  LsnRange lsns;                       ///< Excludes some commits of `batches`.
  std::vector<ProvedBatches> batches;  ///< In the order of the history.
  Result<void> completeness;           ///< Failed if the query may select other commits too.
};

/// Finds the commits of `query` in the history of `tokens`, and trusts nothing in the store. The query starts
/// by default at the first retained commit, and ends at the last token. Reads the history from the first
/// selected commit, or the first token, through the last token. A query by time also needs a time table, and
/// reads all retained history if there is none. Fails like `audit_archive`, or with kTrimmed if the start has
/// expired.
Result<RangeProof> prove_range(ArchiveReader& reader, std::span<const DigestToken> tokens,
                               const CommitQuery& query);

/// Downloads the commits of `proof` again, and passes on only those that still match it.
Result<void> read_proved_commits(ArchiveReader& reader, const RangeProof& proof,
                                 const std::function<Result<void>(std::span<const Commit>)>& handle_commits);

}  // namespace rwal
