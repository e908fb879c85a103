#pragma once

#include <map>

#include "archive/audit/digest_token.h"

namespace rwal {

/// Returns the one of `tokens`, which must not be empty, that covers the most batches.
DigestToken select_last_token(std::span<const DigestToken> tokens);

/// Recomputes the digest chain from the batches, and compares it with each token.
class TokenMatcher {
 public:
  /// The chain continues from `start`. `legacy_digest` is used if that is not before the end of the legacy
  /// history. A matching token proves both digests.
  TokenMatcher(std::span<const DigestToken> tokens, const ChainPoint& start, const Digest& legacy_digest);

  /// Fails with kCorruption if the batch ends the history of a token that it does not match.
  Result<void> add_batch(const HashedBatch& hashed);
  /// Fails unless each token after `start` has matched. The caller must prove that the others have expired.
  /// Those must be of a log with a later token, or of the inherited part of an ancestor of `reader`.
  [[nodiscard]] Result<void> check_completion(const ArchiveReader& reader) const;
  /// Returns the token of the batches so far, in the chain of the supplied token `later`.
  [[nodiscard]] DigestToken create_prefix_token(const DigestToken& later) const;

 private:
  struct Chain {
    ChainPoint point;
    std::optional<Digest> legacy_digest;  ///< Unset until the end of the legacy history.
  };

  std::vector<DigestToken> tokens_;  ///< Ordered by `batch_index`.
  size_t skipped_count_ = 0;         ///< Of tokens that end at or before `start`.
  size_t next_token_index_ = 0;
  std::map<BatchIndex, Chain> chains_;  ///< By `DigestToken::legacy_index`.
};

/// Finds the last expiry that the tokens accept: a token of the live log covers its record, or every token
/// does.
class ExpiryEvidence {
 public:
  explicit ExpiryEvidence(std::span<const DigestToken> tokens);

  /// Accepts batches in any order. The caller must match them with the tokens.
  void add_batch(const Batch& batch);
  [[nodiscard]] const ChainPoint& get_expired_point() const { return expired_; }

 private:
  BatchIndex max_record_index_{UINT64_MAX};
  ChainPoint expired_;
};

/// Adds to `error` that the tokens do not cover the expiry through `stated`.
Error describe_unproved_expiry(const Error& error, const ChainPoint& stated);

}  // namespace rwal
