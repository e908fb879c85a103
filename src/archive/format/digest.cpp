#include "archive/format/digest.h"

#include <openssl/sha.h>

#include "archive/store/part_reader.h"
#include "platform/core_yield.h"

namespace rwal {

// EVP allocates, and counts references across threads, for each digest. Most batches of a quiet log are so
// small that this takes as long as the hashing.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
Digest compute_digest(std::string_view bytes) {
  SHA256_CTX context;
  SHA256_Init(&context);
  if (bytes.size() <= 4 * kKiB) {
    SHA256_Update(&context, bytes.data(), bytes.size());
  } else {
    visit_in_steps({&bytes, 1},
                   [&](std::string_view step) { SHA256_Update(&context, step.data(), step.size()); });
  }
  Digest digest{};
  SHA256_Final(digest.data(), &context);
  return digest;
}
#pragma GCC diagnostic pop

Digest combine_digests(const Digest& first, const Digest& second) {
  const std::array digests{first, second};
  return compute_digest({reinterpret_cast<const char*>(digests.data()), sizeof digests});
}

std::string format_digest(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

Result<void> extend_chain(ChainPoint& point, const HashedBatch& hashed) {
  const Batch& batch = hashed.batch;
  // Reading the clock takes a tenth of the time of a small batch.
  if (batch.get_index().value % 16 == 0) yield_core_if_due();
  if (batch.get_index() <= point.get_index() + 1 && !batch.is_successor_of(point.position)) {
    return make_error(ErrorCode::kCorruption,
                      "batch_index={} is not the successor of batch_index={} crc32c={:#010x}",
                      batch.get_index(), point.get_index(), point.position.checksum);
  }
  point = {batch.get_end(), combine_digests(point.digest, hashed.hash),
           Duration(batch.get_header().unix_time_ns)};
  return {};
}

}  // namespace rwal
