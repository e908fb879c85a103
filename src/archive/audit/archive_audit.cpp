#include "archive/audit/archive_audit.h"

#include <algorithm>

#include "archive/audit/conflict_finder.h"
#include "archive/audit/header_checker.h"
#include "archive/audit/token_matcher.h"
#include "rwal/utc_time.h"

namespace rwal {
namespace {

/// Assumes that the history through `view.extent.expired` has expired. The report is complete only if its
/// `expired` confirms that.
Result<AuditReport> audit_view(ArchiveReader& reader, const ArchiveView& view, const AuditOptions& options) {
  reader.set_view(view);
  const ChainPoint& start = view.extent.expired;
  TokenMatcher matcher(options.tokens, start, view.extent.legacy_digested.digest);
  ExpiryEvidence expiry(options.tokens);
  HeaderChecker headers(view.extent);
  ConflictFinder conflicts(headers);
  AuditReport report{.last_lsn = start.position.lsn};
  const auto add_chunk = [&](const LocatedObject& object, const Chunk& chunk) -> Result<void> {
    const BatchHeader& first = chunk.front().batch.get_header();
    if (first.first_lsn != report.last_lsn + 1 && first.batch_index != options.first_index)
      report.gaps.push_back({report.last_lsn + 1, first.first_lsn - 1});
    for (const HashedBatch& hashed : chunk) {
      RWAL_RETURN_IF_ERROR(matcher.add_batch(hashed));
      expiry.add_batch(hashed.batch);
      if (options.handle_batch) options.handle_batch(hashed.batch);
    }
    RWAL_RETURN_IF_ERROR(headers.add_chunk(object, chunk));
    conflicts.add_verified_chunk(object, chunk);
    const LogPosition end = chunk.back().batch.get_end();
    report.last_lsn = end.lsn;
    if (options.report_progress)
      options.report_progress(end.offset - start.position.offset,
                              view.head.position.offset - start.position.offset);
    return {};
  };
  RWAL_RETURN_IF_ERROR(reader.scan_chunks(options.first_index, view.head.get_index(), add_chunk));
  report.expired =
      std::ranges::max(expiry.get_expired_point(), options.proved_expiry, {}, &ChainPoint::get_index);
  if (options.first_index == BatchIndex{}) {
    if (report.expired != start) return report;
    RWAL_RETURN_IF_ERROR(matcher.check_completion(reader));
    RWAL_RETURN_IF_ERROR(check_gap_end(view, report));
  }
  RWAL_ASSIGN_OR_RETURN(report.conflicting_key,
                        conflicts.find_conflict(reader.get_store(), reader.get_log_id()));
  return report;
}

}  // namespace

Result<void> check_gap_end(const ArchiveView& view, const AuditReport& report) {
  const LogPosition& end = view.extent.gap_end;
  if (end.lsn <= view.extent.expired.position.lsn || end.batch_index >= view.head.get_index() ||
      std::ranges::count(report.gaps, end.lsn, &LsnRange::last) != 0) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "the archive states a gap through lsn={}, which its batches do not have", end.lsn);
}

Result<AuditReport> audit_archive(ArchiveReader& reader, const AuditOptions& options) {
  RWAL_ASSIGN_OR_RETURN(ArchiveView stated_view, reader.get_view());
  if (options.proved_expiry.get_index() > stated_view.extent.expired.get_index())
    stated_view.extent.expired = options.proved_expiry;
  Result<AuditReport> report = audit_view(reader, stated_view, options);
  if (!report || report->expired == stated_view.extent.expired || options.first_index != BatchIndex{})
    return report;
  // A header can state an expiry whose record is not archived yet, or is not covered by the tokens.
  ArchiveView view = stated_view;
  view.extent.expired = report->expired;
  report = audit_view(reader, view, options);
  reader.set_view(stated_view);
  if (!report && !options.tokens.empty())
    return make_error(describe_unproved_expiry(report.error(), stated_view.extent.expired));
  if (!report || report->expired == view.extent.expired) return report;
  return make_error(ErrorCode::kCorruption, "the archive records an expiry through both lsn={} and lsn={}",
                    report->expired.position.lsn, view.extent.expired.position.lsn);
}

std::string format_audit_report(const AuditReport& report) {
  std::string text;
  if (report.expired.position.lsn != Lsn{}) {
    text += fmt::format("expired: lsn=1 to lsn={}, through {}\n", report.expired.position.lsn,
                        format_utc_time(UtcTime(report.expired.unix_time)));
  }
  for (const LsnRange& gap : report.gaps)
    text += fmt::format("gap: lsn={} to lsn={} is not in the archive\n", gap.first, gap.last);
  if (report.conflicting_key)
    text +=
        fmt::format("conflict: archive object key={:?} belongs to another branch\n", *report.conflicting_key);
  return text;
}

}  // namespace rwal
