#pragma once

#include "archive/read/archive_reader.h"

namespace rwal {

/// Commits to the archived history of a log through one batch.
struct DigestToken {
  LogId log_id;
  Lsn lsn;
  BatchIndex batch_index;
  BatchIndex legacy_index;  ///< The chain restarts after this batch, unless it is 0.
  Digest digest{};          ///< See `compute_token_digest`.
  /// It was computed from a store, so it is no evidence that an expiry was authorized.
  bool is_from_store = false;

  friend bool operator==(const DigestToken&, const DigestToken&) = default;
};

/// `legacy_digest` is that of the batches through `legacy_index`, and `digest` that of the later ones.
Digest compute_token_digest(BatchIndex legacy_index, const Digest& legacy_digest, const Digest& digest);

/// Downloads the legacy history that the log has not digested yet. Fails with kNotFound for an empty archive.
Result<DigestToken> create_digest_token(ArchiveReader& reader);
/// For a view that comes from the store and not from the live log. It sets `is_from_store` even if the view
/// states no expiry, because a header can omit an expiry whose record is in the history.
Result<DigestToken> create_store_token(ArchiveReader& reader);

/// LOG_ID-LSN-BATCH_INDEX-LEGACY_INDEX-DIGEST[-store]
std::string format_digest_token(const DigestToken& token);
/// Ignores letter case, a byte order mark and surrounding white space. Fails with kInvalidArgument.
Result<DigestToken> parse_digest_token(std::string_view text);

}  // namespace rwal
