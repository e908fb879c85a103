#include "archive/audit/archive_branches.h"
#include "archive/format/archive_head.h"
#include "archive/format/unmarked_logs.h"
#include "cli/offline_command.h"
#include "cli/text_output.h"

namespace rwal {
namespace {

/// Describes the objects of `log_id` itself.
Result<std::string> describe_archived_range(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(store, log_id, Lsn{}));
  if (names.empty()) return "no objects";
  RWAL_ASSIGN_OR_RETURN(const auto branches, list_archive_branches(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const Lsn last_lsn, find_last_stored_lsn(store, log_id, branches.front().head));
  std::string text = fmt::format("first_lsn={} last_lsn={}", names.front().first_lsn, last_lsn);
  if (branches.size() == 1) return text;
  for (const ArchiveView& view : branches) {
    ArchiveReader reader(store, log_id);
    reader.set_view(view);
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_store_token(reader));
    text += fmt::format("\n  branch last_lsn={} last_time={} digest={}", token.lsn,
                        format_utc_time(UtcTime(view.head.unix_time)), format_digest_token(token));
  }
  return text;
}

class InspectCommand : public OfflineCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("cluster/n1");
    OfflineCommand::declare_options(options);
  }

  Result<ExitStatus> run_on_archive(ObjectStore& store) override {
    RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
    RWAL_ASSIGN_OR_RETURN(const auto unmarked_ids, list_unmarked_logs(store));
    for (const LogId log_id : unmarked_ids)
      fmt::print("log_id={:016x} has objects, but lacks its marker key={}\n", log_id,
                 format_marker_key(log_id));
    if (markers.empty())
      return make_error(ErrorCode::kNotFound, "the archive holds no log; check the URL and its mount");
    for (const ArchiveMarker& marker : markers) {
      const LogId log_id = marker.log_id;
      RWAL_ASSIGN_OR_RETURN(std::string text, describe_archived_range(store, log_id));
      if (const auto& parent = marker.parent)
        text += fmt::format(" parent_log_id={:016x} inherited_lsn={}", parent->log_id, parent->end.lsn);
      fmt::print("log_id={:016x} {}\n", log_id, text);
    }
    return ExitStatus::kSuccess;
  }

  Result<ExitStatus> run_on_directory(const StoredLog& log) override {
    fmt::print("log_id={:016x} format_version={} segment_bytes={} log_format={}\n", log.identity.log_id,
               log.directory_version, log.identity.segment_bytes, log.state.format_version);
    fmt::print("last_epoch={} last_batch_index={} tail_damaged={}\n", log.end.epoch, log.end.batch_index,
               log.is_tail_damaged);
    fmt::print("first_lsn={} last_lsn={} highest_known_lsn={} archived_lsn={}\n\n", log.state.trimmed.lsn + 1,
               log.end.lsn, log.state.end.lsn, log.state.archived.lsn);
    for (const auto& [segment, end] : log.segments) {
      fmt::print("{} first_lsn={} last_lsn={} batch_bytes={}\n", format_segment_name(segment.file_number),
                 segment.start.lsn + 1, end.lsn, end.offset - segment.start.offset);
    }
    fmt::print("\n{}\n{}", format_consumers_table(log.state.list_consumers()),
               format_history_table(log.state.history));
    return ExitStatus::kSuccess;
  }
};

const CommandRegistration kInspectCommand("inspect", "Describe a data directory or an archive, offline",
                                          make_command<InspectCommand>);

}  // namespace
}  // namespace rwal
