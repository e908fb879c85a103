#include "archive/format/archive_head.h"
#include "cli/archive_selection.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "recovery/archived_state.h"
#include "recovery/branch_selection.h"
#include "recovery/operations/log_restore.h"

namespace rwal {
namespace {

class RestoreCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1 --dry-run");
    options.add_example("--config drill.toml --node n1 --source file:///mnt/archive --to-lsn 4420");
    config_options_.declare_log_options(options);
    options.add_option("--node", request_.node, "The local node, which becomes the first primary")
        .set_value_name("NODE")
        .set_required();
    options.add_option("--log-id", log_id_text_, "Selects one of several archived logs").set_value_name("ID");
    options.add_option("--verify-from", first_lsn_, "First verify the history from this lsn on")
        .set_value_name("LSN");
    options
        .add_option("--source", request_.source_url,
                    "Start a copy of the log in this archive, which is not changed")
        .set_value_name("URL");
    options.add_flag("--share-history", request_.shares_history,
                     "For drills: read the history from --source instead of copying its objects");
    options.add_flag("--copy-in-background", request_.copies_in_background,
                     "Leave copying the objects of --source to the new nodes");
    options
        .add_option("--to-lsn", request_.target.lsn,
                    "The last commit to restore (default: the last archived one)")
        .set_value_name("LSN");
    options.add_option("--to-time", request_.target.time,
                       "Restore the commits with this RFC 3339 time or an earlier one");
    digest_.declare_options(options);
    declare_assume_stopped(options, request_.assumed_stopped);
    options.add_flag("--dry-run", is_dry_run_, "Only verify the history and print where it ends");
  }

  Result<ExitStatus> run() override {
    Result<ExitStatus> status = run_restore();
    if (!is_object_unreadable(status)) return status;
    return make_error(status.error().code,
                      "{}\nRepeat the command. If one data object or snapshot stays unreadable, put it back "
                      "from a backup of the store. Deleting it is irreversible: that loses its addresses and "
                      "node removals, and for a data object its commits and possibly all later ones.",
                      status.error().message);
  }

 private:
  Result<ExitStatus> run_restore() {
    if (request_.target.lsn && request_.target.time)
      return make_error(ErrorCode::kInvalidArgument, "--to-lsn excludes --to-time");
    if (request_.shares_history && request_.source_url.empty())
      return make_error(ErrorCode::kInvalidArgument, "--share-history requires --source");
    if (request_.copies_in_background && (request_.source_url.empty() || request_.shares_history))
      return make_error(ErrorCode::kInvalidArgument,
                        "--copy-in-background requires --source, and excludes --share-history");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    // The marker passes this URL to nodes that have other working directories.
    request_.source_url = resolve_url_paths(request_.source_url, std::filesystem::current_path());
    RWAL_ASSIGN_OR_RETURN(const auto store,
                          open_object_store(request_.source_url.empty()
                                                ? resolve_url_paths(config.archive_url, config.base_directory)
                                                : request_.source_url,
                                            config.allow_insecure_network));
    if (const auto node = find_node(config, request_.node); node && log_id_text_.empty()) {
      RWAL_ASSIGN_OR_RETURN(log_id_text_, find_unfinished_restore_source(*node, *store));
    }
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, digest_.open_reader(*store, log_id_text_));
    if (request_.target.lsn) RWAL_RETURN_IF_ERROR(select_readable_prefix(reader, Lsn{*request_.target.lsn}));
    RWAL_RETURN_IF_ERROR(check_readable_end(reader));
    RWAL_RETURN_IF_ERROR(check_selected_log(reader));
    if (is_dry_run_) {
      RWAL_RETURN_IF_ERROR(load_point(reader));
    } else {
      RWAL_RETURN_IF_ERROR(restore_log(config, reader));
    }
    return ExitStatus::kSuccess;
  }

  /// Adds the last restorable lsn to the error for a lost or damaged last object.
  static Result<void> check_readable_end(ArchiveReader& reader) {
    const Result<ArchiveView> view = reader.get_view();
    if (!is_damage(view)) return {};
    const auto readable = find_last_readable_view(reader.get_store(), reader.get_log_id(), Lsn{1});
    if (!readable || !*readable) return make_error(view.error());
    const ChainPoint& head = (*readable)->head;
    const auto later = list_continuing_objects(reader.get_store(), reader.get_log_id(), head);
    return make_error(
        view.error().code,
        "{}\nPut that object back from a backup of the store, or pass --to-lsn {} to omit the later "
        "commits.",
        view.error().message,
        later && !later->objects.empty() ? later->objects.back().name.last_lsn : head.position.lsn);
  }

  /// Without --log-id, a restore must not end a later log than that of `reader`.
  Result<void> check_selected_log(ArchiveReader& reader) const {
    if (!log_id_text_.empty() || !request_.source_url.empty()) return {};
    if (digest_.is_given()) return check_no_archived_successor(reader.get_store(), reader.get_log_id());
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_archived_log(reader.get_store(), ""));
    if (log_id == reader.get_log_id()) return {};
    return make_error(
        ErrorCode::kAlreadyExists,
        "an overlapping command has replaced log_id={:016x} by log_id={:016x}, so no log was created",
        reader.get_log_id(), log_id);
  }

  Result<void> verify_history(ArchiveReader& reader) const {
    AuditOptions options;
    if (first_lsn_) {
      RWAL_ASSIGN_OR_RETURN(const auto batches, reader.read_batches({.start = Lsn{*first_lsn_}}));
      options.first_index = batches.front().get_index();
    } else {
      RWAL_ASSIGN_OR_RETURN(options.tokens, digest_.parse_tokens());
    }
    RWAL_RETURN_IF_ERROR(print_audit(reader, options));
    return {};
  }

  Result<void> prove_state(ArchiveReader& reader, RestorePoint& point) const {
    if (first_lsn_.value_or(0) <= 1) {
      ProgressBar bar;
      AuditOptions options{.report_progress = std::bind_front(&ProgressBar::update_progress, &bar)};
      RWAL_ASSIGN_OR_RETURN(options.tokens, digest_.parse_tokens());
      RWAL_ASSIGN_OR_RETURN(const bool is_replayed, replay_restore_point(reader, options, point));
      if (is_replayed) return {};
    } else if (const Lsn lsn = point.state.archive.extent.expired.position.lsn; lsn != Lsn{}) {
      fmt::print("not covered by the token: the expiry through lsn={}\n", lsn);
    }
    return write_output(
        "not covered by the token: consumers and other metadata, which come from a snapshot\n");
  }

  static Result<void> print_last_gap(ArchiveReader& reader, const LogState& state) {
    const LogPosition& gap_end = state.archive.extent.gap_end;
    if (gap_end.lsn == Lsn{}) return {};
    fmt::print("its last gap ends at lsn={}\n", gap_end.lsn);
    RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(state.end.batch_index));
    if (snapshot && snapshot->applied.batch_index >= gap_end.batch_index) return {};
    return write_output(
        "consumers, format_version and other metadata that changed in that gap are restored only as far as a "
        "later snapshot shows them\n");
  }

  /// The history of `reader` omits the last objects of release 0.1 if they lack their index keys.
  Result<void> check_unindexed_objects(ArchiveReader& reader) const {
    RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
    RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later,
                          list_continuing_objects(reader.get_store(), reader.get_log_id(), view.head));
    if (!later.detached_objects.empty()) {
      fmt::print("not restored: object_count={} through lsn={}, which follow a missing object\n",
                 later.detached_objects.size(), later.detached_objects.back().last_lsn);
    }
    if (later.objects.empty() || !later.objects.front().name.is_format1()) return {};
    const std::string text = fmt::format(
        "the last objects, through lsn={}, lack their index keys; only a restore that ends the log adds them",
        later.objects.back().name.last_lsn);
    if (request_.source_url.empty() || request_.target.lsn) return write_output(text + "\n");
    return make_error(ErrorCode::kCorruption, "{}; pass --to-lsn {} to omit them", text,
                      view.head.position.lsn);
  }

  Result<RestorePoint> load_point(ArchiveReader& reader) const {
    RWAL_RETURN_IF_ERROR(check_selected_log(reader));
    RWAL_RETURN_IF_ERROR(check_unindexed_objects(reader));
    if (is_dry_run_ || first_lsn_) RWAL_RETURN_IF_ERROR(verify_history(reader));
    RWAL_ASSIGN_OR_RETURN(RestorePoint point, load_restore_point(reader, request_.target));
    RWAL_RETURN_IF_ERROR(digest_.prove_restore_point(reader, request_.target, point));
    if (digest_.is_given()) RWAL_RETURN_IF_ERROR(prove_state(reader, point));
    RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
    const Lsn end_lsn = view.head.position.lsn;
    fmt::print("the history of log_id={:016x} ends at lsn={}; later commits are not in the archive\n",
               reader.get_log_id(), end_lsn);
    RWAL_RETURN_IF_ERROR(print_last_gap(reader, point.state));
    RWAL_ASSIGN_OR_RETURN(const bool is_expired, has_expired_state(reader, point.state.end.batch_index));
    if (is_expired) {
      fmt::print(
          "not restored: consumers, format_version and other metadata that last changed at or before lsn={}, "
          "because no snapshot of them remains\n",
          view.extent.expired.position.lsn);
    }
    if (point.get_last_lsn() < end_lsn)
      fmt::print("not restored: lsn={} to lsn={}\n", point.get_last_lsn() + 1, end_lsn);
    return point;
  }

  Result<void> restore_log(const ClusterConfig& config, ArchiveReader& reader) const {
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log,
                          restore_archived_log(config, reader, request_, [&] { return load_point(reader); }));
    fmt::print("created log {:?} with log_id={:016x}, which continues at lsn={}; start all nodes now\n",
               config.log_name, log.log_id, log.next_lsn);
    if (request_.copies_in_background)
      fmt::print(
          "the nodes copy the history in the background; keep --source while `rwal status` reports that\n");
    return {};
  }

  ConfigOptions config_options_;
  DigestOption digest_;
  RestoreRequest request_;
  std::string log_id_text_;
  std::optional<uint64_t> first_lsn_;
  bool is_dry_run_ = false;
};

const CommandRegistration kRestoreCommand("restore", "Create a new log from the archive",
                                          make_command<RestoreCommand>);

}  // namespace
}  // namespace rwal
