#include "cli/archive_selection.h"

#include "archive/audit/archive_branches.h"
#include "archive/audit/restore_proof.h"
#include "archive/audit/token_matcher.h"
#include "archive/format/archive_head.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "platform/thread.h"
#include "recovery/archived_epochs.h"
#include "recovery/branch_selection.h"

namespace rwal {
namespace {

/// Prefers the current log if that inherits the token's history, because it has the later expiry records.
LogId select_token_log(ObjectStore& store, const DigestToken& token, const std::string& log_name) {
  const LogId current_id = select_archived_log(store, "", log_name).value_or(token.log_id);
  for (const ArchivedLog& log : load_lineage(store, current_id).value_or(std::vector<ArchivedLog>{})) {
    if (log.log_id == token.log_id && token.batch_index <= log.end.batch_index) return current_id;
  }
  return token.log_id;
}

}  // namespace

void DigestOption::declare_options(OptionList& options, const char* description) {
  options.add_option("--digest", texts_, description).set_value_name("TOKEN");
}

Result<std::vector<DigestToken>> DigestOption::parse_tokens() const {
  std::vector<DigestToken> tokens;
  for (const std::string& text : texts_) {
    RWAL_ASSIGN_OR_RETURN(tokens.emplace_back(), parse_digest_token(text));
  }
  return tokens;
}

Result<ArchiveReader> DigestOption::open_reader(ObjectStore& store, std::string log_id_text,
                                                const std::string& log_name) const {
  // Bounds the memory of a scan to 16 times twice kMaxChunkBytes.
  constexpr unsigned kMaxScanConcurrency = 16;
  RWAL_ASSIGN_OR_RETURN(const auto tokens, parse_tokens());
  const auto token = tokens.empty() ? std::nullopt : std::optional(select_last_token(tokens));
  if (token && log_id_text.empty()) log_id_text = format_log_id(select_token_log(store, *token, log_name));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_archived_log(store, log_id_text, log_name));
  ArchiveReader reader(store, log_id);
  reader.set_scan_concurrency(std::min(2 * get_core_count(), kMaxScanConcurrency));
  if (token) RWAL_RETURN_IF_ERROR(select_archive_branch(reader, *token));
  if (!token) reader.set_epoch_loader(std::bind_front(load_archived_epochs, std::ref(store), log_id));
  reader.include_unindexed_objects();
  return reader;
}

Result<void> DigestOption::prove_restore_point(ArchiveReader& reader, const RestoreTarget& target,
                                               const RestorePoint& point) const {
  RWAL_ASSIGN_OR_RETURN(const auto tokens, parse_tokens());
  if (tokens.empty()) return {};
  RestoredPrefix prefix{point.state.get_archive_view(), point.get_last_lsn(), {}, point.uncut_batch};
  if (target.time) prefix.max_unix_time = target.time->time_since_epoch();
  RWAL_RETURN_IF_ERROR(prove_restored_prefix(reader, tokens, prefix));
  if (const Lsn lsn = select_last_token(tokens).lsn; lsn < prefix.last_lsn)
    fmt::print("not covered by the token: lsn={} to lsn={}\n", lsn + 1, prefix.last_lsn);
  return {};
}

Result<AuditReport> print_audit(ArchiveReader& reader, AuditOptions options) {
  auto bar = std::make_unique<ProgressBar>();
  options.report_progress = std::bind_front(&ProgressBar::update_progress, bar.get());
  RWAL_ASSIGN_OR_RETURN(AuditReport report, audit_archive(reader, options));
  bar.reset();
  RWAL_RETURN_IF_ERROR(write_output(format_audit_report(report)));
  return report;
}

Result<void> select_readable_prefix(ArchiveReader& reader, Lsn last_lsn) {
  const Result<ArchiveView> last_view = reader.get_view();
  if (!is_damage(last_view)) return {};
  RWAL_ASSIGN_OR_RETURN(const auto view,
                        find_last_readable_view(reader.get_store(), reader.get_log_id(), last_lsn));
  if (!view) return make_error(last_view.error());
  fmt::print(stderr, "warning: the archive is unreadable after lsn={}: {}\n", view->head.position.lsn,
             last_view.error().message);
  reader.set_view(*view);
  return {};
}

}  // namespace rwal
