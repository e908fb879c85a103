#pragma once

#include "archive/audit/archive_audit.h"
#include "cli/options.h"
#include "recovery/restore_point.h"

namespace rwal {

/// `--digest`, which selects a log and its branch in an archive. It is repeatable.
class DigestOption {
 public:
  void declare_options(OptionList& options,
                       const char* description = "Selects the branch of this token of `rwal archive digest`");
  [[nodiscard]] bool is_given() const { return !texts_.empty(); }
  [[nodiscard]] Result<std::vector<DigestToken>> parse_tokens() const;
  /// Returns a reader of the log `log_id_text`, or of the last token's log, or of the only log that no other
  /// continues. A nonempty `log_name` must be that log's.
  [[nodiscard]] Result<ArchiveReader> open_reader(ObjectStore& store, std::string log_id_text,
                                                  const std::string& log_name = "") const;
  /// Proves the end of `point` if a token is given, and prints how far the tokens cover it.
  [[nodiscard]] Result<void> prove_restore_point(ArchiveReader& reader, const RestoreTarget& target,
                                                 const RestorePoint& point) const;

 private:
  std::vector<std::string> texts_;
};

/// Runs `audit_archive` with a progress bar, and prints its findings.
Result<AuditReport> print_audit(ArchiveReader& reader, AuditOptions options);

/// If the last objects are lost and follow `last_lsn`, ends the history of `reader` before them.
Result<void> select_readable_prefix(ArchiveReader& reader, Lsn last_lsn);

}  // namespace rwal
