#include "archive/audit/archive_branches.h"
#include "archive/format/archive_head.h"
#include "archive/format/unmarked_logs.h"
#include "cli/json_line.h"
#include "cli/offline_command.h"
#include "cli/text_output.h"
#include "placement/catalog.h"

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
    options.add_example("cluster/n1 --log brand-7 --locate 1200 --json");
    OfflineCommand::declare_options(options);
    options.add_option("--locate", located_lsn_, "Print only where the batch with this commit is stored")
        .set_value_name("LSN");
    options.add_flag("--json", prints_json_, "Print the result of --locate as JSON");
  }

  Result<ExitStatus> run_on_archive(ObjectStore& store) override {
    if (located_lsn_ || prints_json_)
      return make_error(ErrorCode::kInvalidArgument, "--locate and --json require a data directory");
    RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
    RWAL_ASSIGN_OR_RETURN(const auto unmarked_ids, list_unmarked_logs(store));
    for (const LogId log_id : unmarked_ids)
      fmt::print("log_id={:016x} has objects, but lacks its marker key={}\n", log_id,
                 format_marker_key(log_id));
    if (markers.empty())
      return make_error(ErrorCode::kNotFound, "the archive holds no log; check the URL and its mount");
    for (const ArchiveMarker& marker : markers) {
      if (!get_log_name().empty() &&
          parse_record_name(marker.log_name).value_or(marker.log_name) != get_log_name())
        continue;
      const LogId log_id = marker.log_id;
      RWAL_ASSIGN_OR_RETURN(std::string text, describe_archived_range(store, log_id));
      if (const auto& parent = marker.parent)
        text += fmt::format(" parent_log_id={:016x} inherited_lsn={}", parent->log_id, parent->end.lsn);
      fmt::print("log_id={:016x} {}\n", log_id, text);
    }
    return ExitStatus::kSuccess;
  }

  Result<ExitStatus> run_on_directory(const StoredLog& log) override {
    if (located_lsn_) {
      RWAL_ASSIGN_OR_RETURN(const BatchLocation location, locate_stored_batch(log, Lsn{*located_lsn_}));
      return print_location(location.file_name, {location.offset, location.byte_count});
    }
    RWAL_RETURN_IF_ERROR(check_text_output());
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

  Result<ExitStatus> run_on_volume(const StoredVolume& volume, std::optional<StoreNumber> number) override {
    if (has_printed_location_) return ExitStatus::kSuccess;
    if (located_lsn_) {
      if (!number)
        return make_error(ErrorCode::kInvalidArgument, "--locate requires --log for this data directory");
      RWAL_ASSIGN_OR_RETURN(const FileRange range, locate_batch(volume, *number, Lsn{*located_lsn_}));
      return print_location(kVolumeName, range);
    }
    RWAL_RETURN_IF_ERROR(check_text_output());
    if (!number) {
      fmt::print("\nvolume replica_count={} extent_bytes={} journal_bytes={} journal_damaged={}\n",
                 volume.table.stores.size(), volume.layout.extent_bytes, volume.layout.journal_bytes,
                 volume.journal.is_damaged);
    }
    for (const auto& [store_number, store] : volume.table.stores) {
      if (number.value_or(store_number) != store_number) continue;
      fmt::print(
          "log={} log_id={:016x} last_epoch={} last_batch_index={} tail_damaged={} first_lsn={} last_lsn={} "
          "used_bytes={}\n",
          store.description.log_name, store.description.log_id, store.end.epoch, store.end.batch_index,
          store.tail_damage.has_value(), store.get_trimmed().lsn + 1, store.end.lsn, store.get_used_bytes());
    }
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] Result<void> check_text_output() const {
    if (prints_json_) return make_error(ErrorCode::kInvalidArgument, "--json requires --locate");
    return {};
  }

  ExitStatus print_location(const std::string& file_name, FileRange range) {
    const std::string path = std::filesystem::path(get_location()) / file_name;
    if (prints_json_) {
      fmt::print("{}", format_line({{"path", path}, {"offset", range.offset}, {"byte_count", range.size}}));
    } else {
      fmt::print("path={} offset={} byte_count={}\n", path, range.offset, range.size);
    }
    has_printed_location_ = true;
    return ExitStatus::kSuccess;
  }

  std::optional<uint64_t> located_lsn_;
  bool prints_json_ = false;
  bool has_printed_location_ = false;
};

const CommandRegistration kInspectCommand("inspect", "Describe a data directory or an archive, offline",
                                          make_command<InspectCommand>);

}  // namespace
}  // namespace rwal
