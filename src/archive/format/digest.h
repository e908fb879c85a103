#pragma once

#include "format/archive_chain.h"
#include "format/batch.h"

namespace rwal {

Digest compute_digest(std::string_view bytes);
/// Returns SHA-256(`first` || `second`).
Digest combine_digests(const Digest& first, const Digest& second);
/// Returns 64 hexadecimal digits.
std::string format_digest(const Digest& digest);

struct HashedBatch {
  explicit HashedBatch(Batch value)
      : batch(std::move(value)), hash(compute_digest(batch.get_bytes().view())) {}

  Batch batch;
  Digest hash;
};

/// Adds a batch to the chain that ends at `point`. The batch may follow a gap, and must otherwise be the
/// successor of `point`. Fails with kCorruption.
Result<void> extend_chain(ChainPoint& point, const HashedBatch& hashed);

}  // namespace rwal
