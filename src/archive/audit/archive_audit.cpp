#include "archive/audit/archive_audit.h"

#include <algorithm>

#include "archive/audit/conflict_finder.h"
#include "rwal/utc_time.h"

namespace rwal {
namespace {

/// Recomputes the digest chain from the batches.
class ChainAuditor {
 public:
  ChainAuditor(const ArchiveView& view, const AuditOptions& options)
      : options_(options), point_(view.extent.expired), legacy_digest_(view.extent.legacy_digested.digest) {}

  Result<void> add_batch(const HashedBatch& hashed) {
    const Batch& batch = hashed.batch;
    const Lsn next_lsn = point_.position.lsn + 1;
    if (batch.get_header().first_lsn != next_lsn && batch.get_index() != options_.first_index)
      report_.gaps.push_back({next_lsn, batch.get_header().first_lsn - 1});
    const DigestToken token = options_.token.value_or(DigestToken{});
    if (point_.get_index() <= token.legacy_index && token.legacy_index < batch.get_index())
      legacy_digest_ = std::exchange(point_.digest, {});
    RWAL_RETURN_IF_ERROR(extend_chain(point_, hashed));
    report_.last_lsn = point_.position.lsn;
    record_expiry(batch);
    return batch.get_index() == token.batch_index ? compare_token(token) : Result<void>();
  }

  [[nodiscard]] const AuditReport& get_report() const { return report_; }
  [[nodiscard]] bool is_token_matched() const { return is_token_matched_; }

 private:
  void record_expiry(const Batch& batch) {
    for (Entries entries = batch.get_entries(); !entries.empty();) {
      const Entry entry = consume_entry(entries);
      if (!entry.is_control_record()) continue;
      const ControlRecord record = decode_control_record(entry).value();
      if (const auto* expiry = std::get_if<ArchiveExpiryRecord>(&record)) report_.expired = expiry->end;
    }
  }

  Result<void> compare_token(const DigestToken& token) {
    const Digest digest = compute_token_digest(token.legacy_index, legacy_digest_, point_.digest);
    is_token_matched_ = digest == token.digest && point_.position.lsn == token.lsn;
    if (is_token_matched_) return {};
    return make_error(
        ErrorCode::kCorruption,
        "the history differs from the token: it reaches lsn={} with digest={}, expected lsn={} and digest={}",
        point_.position.lsn, format_digest(digest), token.lsn, format_digest(token.digest));
  }

  const AuditOptions& options_;
  ChainPoint point_;
  Digest legacy_digest_;
  AuditReport report_;
  bool is_token_matched_ = false;
};

Error describe_unmatched_token(const DigestToken& token, const AuditReport& report) {
  if (token.batch_index <= report.expired.get_index()) {
    return format_error(ErrorCode::kTrimmed,
                        "the token ends at lsn={}, and the history through lsn={} has expired", token.lsn,
                        report.expired.position.lsn);
  }
  return format_error(
      ErrorCode::kCorruption,
      "loss: the token ends at lsn={} batch_index={}, which the archive lacks; it ends at lsn={}", token.lsn,
      token.batch_index, report.last_lsn);
}

/// Trusts `view.extent.expired`.
Result<AuditReport> audit_view(ArchiveReader& reader, const ArchiveView& view, const AuditOptions& options) {
  reader.set_view(view);
  ChainAuditor auditor(view, options);
  ConflictFinder conflicts;
  const uint64_t start_offset = view.extent.expired.position.offset;
  const auto add_chunk = [&](const LocatedObject& object, const Chunk& chunk) -> Result<void> {
    for (const HashedBatch& batch : chunk) RWAL_RETURN_IF_ERROR(auditor.add_batch(batch));
    conflicts.add_verified_chunk(object, chunk);
    if (options.report_progress)
      options.report_progress(chunk.back().batch.get_end().offset - start_offset,
                              view.head.position.offset - start_offset);
    return {};
  };
  RWAL_RETURN_IF_ERROR(reader.scan_chunks(options.first_index, view.head.get_index(), add_chunk));
  AuditReport report = auditor.get_report();
  if (options.token && !auditor.is_token_matched() && report.expired == view.extent.expired)
    return make_error(describe_unmatched_token(*options.token, report));
  RWAL_ASSIGN_OR_RETURN(report.conflicting_key,
                        conflicts.find_conflict(reader.get_store(), reader.get_log_id()));
  return report;
}

}  // namespace

Result<AuditReport> audit_archive(ArchiveReader& reader, const AuditOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView stated_view, reader.get_view());
  Result<AuditReport> report = audit_view(reader, stated_view, options);
  if (!report || report->expired == stated_view.extent.expired || options.first_index != BatchIndex{})
    return report;
  // A header can state an expiry whose record is not archived yet. Only the record excuses missing history.
  ArchiveView view = stated_view;
  view.extent.expired = report->expired;
  report = audit_view(reader, view, options);
  reader.set_view(stated_view);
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
