#include <algorithm>

#include "archive/audit/range_proof.h"
#include "format/commit_decoder.h"

namespace rwal {

void ProvedBatches::add_batch(const HashedBatch& hashed) {
  if (byte_count == 0) first_index = hashed.batch.get_index();
  last_index = hashed.batch.get_index();
  byte_count += hashed.batch.size();
  digest = combine_digests(digest, hashed.hash);
}

Result<void> read_proved_commits(ArchiveReader& reader, const RangeProof& proof,
                                 const std::function<Result<void>(std::span<const Commit>)>& handle_commits) {
  auto expected = proof.batches.begin();
  ProvedBatches actual;
  std::vector<Batch> batches;
  CommitDecoder decoder;
  const auto describe_change = [&] {
    return make_error(ErrorCode::kCorruption,
                      "batch_index={} to batch_index={} changed in the store during the read",
                      expected->first_index, expected->last_index);
  };
  const auto add_chunk = [&](const LocatedObject&, const Chunk& chunk) -> Result<void> {
    for (const HashedBatch& hashed : chunk) {
      actual.add_batch(hashed);
      batches.push_back(hashed.batch);
      if (actual.byte_count < expected->byte_count) continue;
      if (std::exchange(actual, {}) != *expected) return describe_change();
      const std::span commits = decoder.decode_batches(batches, proof.lsns.first);
      RWAL_RETURN_IF_ERROR(handle_commits(
          {commits.begin(), std::ranges::upper_bound(commits, proof.lsns.last, {}, &Commit::lsn)}));
      batches.clear();
      ++expected;
    }
    return {};
  };
  while (expected != proof.batches.end()) {
    auto last = expected;
    while (last + 1 != proof.batches.end() && last[1].first_index == last->last_index + 1) ++last;
    RWAL_RETURN_IF_ERROR(reader.scan_chunks(expected->first_index, last->last_index, add_chunk));
    if (expected != last + 1) return describe_change();
  }
  return {};
}

}  // namespace rwal
