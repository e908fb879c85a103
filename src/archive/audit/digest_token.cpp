#include "archive/audit/digest_token.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "archive/read/legacy_digest.h"

namespace rwal {
namespace {

void parse_number(std::string_view text, auto& number, int base) {
  std::from_chars(text.begin(), text.end(), number, base);
}

}  // namespace

Digest compute_token_digest(BatchIndex legacy_index, const Digest& legacy_digest, const Digest& digest) {
  return legacy_index == BatchIndex{} ? digest : combine_digests(legacy_digest, digest);
}

Result<DigestToken> create_digest_token(ArchiveReader& reader) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  DigestToken token{reader.get_log_id(), view.head.position.lsn, view.head.get_index()};
  if (token.batch_index == BatchIndex{})
    return make_error(ErrorCode::kNotFound, "no batch of log_id={:016x} is archived yet", token.log_id);
  RWAL_ASSIGN_OR_RETURN(const LegacyDigestRecord legacy, digest_legacy_history(reader, UINT64_MAX));
  token.digest = legacy.digested.digest;
  if (token.batch_index > view.extent.legacy_end.batch_index) {
    token.legacy_index = view.extent.legacy_end.batch_index;
    token.digest = compute_token_digest(token.legacy_index, legacy.digested.digest, view.head.digest);
  }
  return token;
}

Result<DigestToken> create_store_token(ArchiveReader& reader) {
  RWAL_ASSIGN_OR_RETURN(DigestToken token, create_digest_token(reader));
  token.is_from_store = true;
  return token;
}

std::string format_digest_token(const DigestToken& token) {
  return fmt::format("{:016x}-{}-{}-{}-{}{}", token.log_id, token.lsn, token.batch_index, token.legacy_index,
                     format_digest(token.digest), token.is_from_store ? "-store" : "");
}

Result<DigestToken> parse_digest_token(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::string normalized = boost::to_lower_copy(boost::trim_copy(std::string(text)));
  std::vector<std::string> parts;
  boost::split(parts, normalized, [](char character) { return character == '-'; });
  DigestToken token{.is_from_store = parts.size() == 6};
  if (parts.size() >= 5 && parts[4].size() == 2 * token.digest.size()) {
    parse_number(parts[0], token.log_id.value, 16);
    parse_number(parts[1], token.lsn.value, 10);
    parse_number(parts[2], token.batch_index.value, 10);
    parse_number(parts[3], token.legacy_index.value, 10);
    for (size_t index = 0; index < token.digest.size(); ++index)
      parse_number(parts[4].substr(2 * index, 2), token.digest.at(index), 16);
  }
  if (format_digest_token(token) == normalized && token.legacy_index < token.batch_index) return token;
  return make_error(
      ErrorCode::kInvalidArgument,
      "digest {:?} is not a token of `rwal archive digest`: expected LOG_ID-LSN-BATCH-BATCH-DIGEST, "
      "with 64 hexadecimal digits in DIGEST",
      normalized.substr(0, 200));
}

}  // namespace rwal
