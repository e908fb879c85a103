#include "archive/audit/shared_expiry.h"

#include <algorithm>

#include "archive/audit/archive_branches.h"

namespace rwal {
namespace {

/// Returns the end of the history that `reader` shares with `other_id`, according to the markers.
Result<LogPosition> find_shared_end(const ArchiveReader& reader, LogId other_id) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(reader.get_store(), reader.get_log_id()));
  RWAL_ASSIGN_OR_RETURN(const auto other_lineage, load_lineage(reader.get_store(), other_id));
  for (const ArchivedLog& log : lineage) {
    const auto other = std::ranges::find(other_lineage, log.log_id, &ArchivedLog::log_id);
    if (other != other_lineage.end()) return select_earlier(log.end, other->end);
  }
  return LogPosition{};
}

/// Returns the default point unless `token` is of another branch, and covers an expiry.
Result<ChainPoint> prove_token_expiry(const ArchiveReader& reader, const DigestToken& token) {
  if (token.is_from_store || token.log_id == reader.get_log_id()) return ChainPoint{};
  RWAL_ASSIGN_OR_RETURN(const LogPosition shared_end, find_shared_end(reader, token.log_id));
  if (shared_end == LogPosition{} || token.batch_index <= shared_end.batch_index) return ChainPoint{};
  ArchiveReader other_reader(reader.get_store(), token.log_id);
  RWAL_RETURN_IF_ERROR(select_archive_branch(other_reader, token));
  other_reader.include_unindexed_objects();
  RWAL_ASSIGN_OR_RETURN(const AuditReport report, audit_archive(other_reader, {{token}}));
  if (report.expired.get_index() <= shared_end.batch_index) return report.expired;
  return make_error(ErrorCode::kTrimmed,
                    "the expiry of log_id={:016x} includes all history that it shares with log_id={:016x}, "
                    "through lsn={}; `rwal read --archive --digest --from` proves the remaining commits",
                    token.log_id, reader.get_log_id(), shared_end.lsn);
}

}  // namespace

Result<AuditOptions> prove_shared_expiry(const ArchiveReader& reader,
                                         const std::vector<DigestToken>& tokens) {
  // Only a token of this branch proves that the expiry ends in its history.
  if (std::ranges::count(tokens, reader.get_log_id(), &DigestToken::log_id) == 0) return AuditOptions{tokens};
  AuditOptions options;
  for (const DigestToken& token : tokens) {
    RWAL_ASSIGN_OR_RETURN(const ChainPoint expired, prove_token_expiry(reader, token));
    if (expired == ChainPoint{}) options.tokens.push_back(token);
    if (expired.get_index() > options.proved_expiry.get_index()) options.proved_expiry = expired;
  }
  return options;
}

Error describe_shared_expiry(ArchiveReader& reader, Error error) {
  const BatchIndex expired_index = reader.get_view().value_or(ArchiveView{}).extent.expired.get_index();
  for (const ArchiveMarker& marker :
       list_archive_markers(reader.get_store()).value_or(std::vector<ArchiveMarker>{})) {
    if (marker.log_id == reader.get_log_id() ||
        find_shared_end(reader, marker.log_id).value_or(LogPosition{}).batch_index <= expired_index)
      continue;
    const Result<ArchiveView> view = ArchiveReader(reader.get_store(), marker.log_id).get_view();
    if (!view || view->extent.expired.get_index() <= expired_index) continue;
    error.message += fmt::format(
        "; log_id={:016x} shares this history, and states an expiry through lsn={}: if it was authorized, "
        "pass --log-id {:016x}, a token of that log, and the token that `rwal archive expire` printed",
        marker.log_id, view->extent.expired.position.lsn, reader.get_log_id());
    break;
  }
  return error;
}

}  // namespace rwal
