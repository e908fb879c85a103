#include "archive/format/digest.h"

#include <openssl/evp.h>

#include "archive/store/part_reader.h"

namespace rwal {

Digest compute_digest(std::string_view bytes) {
  // Without an explicit fetch, OpenSSL looks the algorithm up under a global lock in each call.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest{};
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  int status = EVP_DigestInit_ex(context.get(), kAlgorithm, nullptr);
  visit_in_steps({&bytes, 1}, [&](std::string_view step) {
    if (status == 1) status = EVP_DigestUpdate(context.get(), step.data(), step.size());
  });
  if (status == 1) status = EVP_DigestFinal_ex(context.get(), digest.data(), nullptr);
  RWAL_ASSERT(status == 1, "SHA-256 of {} bytes failed with status={}", bytes.size(), status);
  return digest;
}

Digest combine_digests(const Digest& first, const Digest& second) {
  const std::array digests{first, second};
  return compute_digest({reinterpret_cast<const char*>(digests.data()), sizeof digests});
}

std::string format_digest(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

Result<void> extend_chain(ChainPoint& point, const HashedBatch& hashed) {
  const Batch& batch = hashed.batch;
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
