#include "archive/audit/token_matcher.h"

#include <algorithm>

#include "format/record_search.h"

namespace rwal {

DigestToken select_last_token(std::span<const DigestToken> tokens) {
  return std::ranges::max(tokens, {}, &DigestToken::batch_index);
}

TokenMatcher::TokenMatcher(std::span<const DigestToken> tokens, const ChainPoint& start,
                           const Digest& legacy_digest)
    : tokens_(tokens.begin(), tokens.end()) {
  std::ranges::sort(tokens_, {}, &DigestToken::batch_index);
  for (const DigestToken& token : tokens_) {
    if (token.batch_index <= start.get_index()) ++skipped_count_;
    Chain& chain = chains_[token.legacy_index] = {start};
    if (start.get_index() >= token.legacy_index) chain.legacy_digest = legacy_digest;
  }
  next_token_index_ = skipped_count_;
  // Without a token the chain still checks that each batch continues its predecessor.
  if (chains_.empty()) chains_[{}] = {start, legacy_digest};
}

Result<void> TokenMatcher::add_batch(const HashedBatch& hashed) {
  const BatchIndex index = hashed.batch.get_index();
  for (auto& [legacy_index, chain] : chains_) {
    if (!chain.legacy_digest && index > legacy_index)
      chain.legacy_digest = std::exchange(chain.point.digest, {});
    RWAL_RETURN_IF_ERROR(extend_chain(chain.point, hashed));
  }
  for (; next_token_index_ < tokens_.size() && tokens_[next_token_index_].batch_index == index;
       ++next_token_index_) {
    const DigestToken& expected = tokens_[next_token_index_];
    const DigestToken actual = create_prefix_token(expected);
    if (actual.digest == expected.digest && actual.lsn == expected.lsn) continue;
    return make_error(
        ErrorCode::kCorruption,
        "the history differs from the token: it reaches lsn={} with digest={}, expected lsn={} and digest={}",
        actual.lsn, format_digest(actual.digest), expected.lsn, format_digest(expected.digest));
  }
  return {};
}

Result<void> TokenMatcher::check_completion(const ArchiveReader& reader) const {
  if (next_token_index_ < tokens_.size()) {
    const DigestToken& token = tokens_[next_token_index_];
    return make_error(
        ErrorCode::kCorruption,
        "loss: the token ends at lsn={} batch_index={}, which the archive lacks; it ends at lsn={}",
        token.lsn, token.batch_index, chains_.begin()->second.point.position.lsn);
  }
  const std::span tokens = tokens_;
  for (const DigestToken& token : tokens.first(skipped_count_)) {
    // Nothing proves that the token of another log belongs to the expired history.
    if (std::ranges::count(tokens.subspan(skipped_count_), token.log_id, &DigestToken::log_id) != 0) continue;
    RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(reader.get_store(), reader.get_log_id()));
    const auto ancestor = std::ranges::find(lineage, token.log_id, &ArchivedLog::log_id);
    if (skipped_count_ < tokens.size() && ancestor != lineage.end() &&
        token.batch_index <= ancestor->end.batch_index)
      continue;
    return make_error(ErrorCode::kTrimmed,
                      "the token of log_id={:016x} ends at lsn={}, before the retained history", token.log_id,
                      token.lsn);
  }
  return {};
}

DigestToken TokenMatcher::create_prefix_token(const DigestToken& later) const {
  const auto& [point, legacy_digest] = chains_.at(later.legacy_index);
  const BatchIndex legacy_index = legacy_digest ? later.legacy_index : BatchIndex{};
  return {later.log_id, point.position.lsn, point.get_index(), legacy_index,
          compute_token_digest(legacy_index, legacy_digest.value_or(Digest{}), point.digest)};
}

ExpiryEvidence::ExpiryEvidence(std::span<const DigestToken> tokens) {
  for (const DigestToken& token : tokens) max_record_index_ = std::min(max_record_index_, token.batch_index);
  for (const DigestToken& token : tokens) {
    if (!token.is_from_store) max_record_index_ = std::max(max_record_index_, token.batch_index);
  }
}

void ExpiryEvidence::add_batch(const Batch& batch) {
  if (batch.get_index() > max_record_index_) return;
  const auto record = find_last_record<ArchiveExpiryRecord>(batch);
  if (record && record->end.get_index() > expired_.get_index()) expired_ = record->end;
}

Error describe_unproved_expiry(const Error& error, const ChainPoint& stated) {
  return format_error(
      error.code,
      "{}; the store states an expiry through lsn={}, which no supplied token of the live log covers: "
      "if it was authorized, add --digest with the token that `rwal archive expire` printed",
      error.message, stated.position.lsn);
}

}  // namespace rwal
