#include "archive/format/archive_head.h"
#include "cli/archive_selection.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "cli/restore_all_logs.h"
#include "cli/selected_archive.h"
#include "recovery/archived_state.h"
#include "recovery/branch_selection.h"
#include "recovery/operations/catalog_log_host.h"
#include "storage/log/metadata_files.h"

namespace rwal {
namespace {

class RestoreCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1 --dry-run");
    options.add_example("--config drill.toml --node n1 --source file:///mnt/archive --to-lsn 4420");
    options.add_example("--config cluster.toml --log wallet-1 --to-lsn 4420");
    options.add_example("--config cluster.toml --node n1 --all");
    config_options_.declare_log_options(options);
    options
        .add_option("--node", node_,
                    "The first primary. The initial log requires it, and runs the command there")
        .set_value_name("NODE");
    options.add_flag("--all", restores_all_,
                     "Restore every log that the cluster lacks and that was not deleted");
    options
        .add_option("--source-cluster", source_clusters_, "With --all: an earlier cluster_name; repeatable")
        .set_value_name("NAME");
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
    if (restores_all_ && (config_options_.has_log_name() || !log_id_text_.empty() || first_lsn_ ||
                          request_.target.lsn || request_.target.time || digest_.is_given() || is_dry_run_)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--all excludes --log, --log-id, --verify-from, --to-lsn, --to-time, --digest and --dry-run");
    }
    if (!restores_all_ && !source_clusters_.empty())
      return make_error(ErrorCode::kInvalidArgument, "--source-cluster requires --all");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config_for_any_log());
    log_name_ = config_options_.get_catalog_log_name(config);
    if (node_.empty() && log_name_.empty() && !restores_all_)
      return make_error(ErrorCode::kInvalidArgument, "--node is required for the initial log");
    // The marker passes this URL to nodes that have other working directories.
    request_.source_url = resolve_url_paths(request_.source_url, std::filesystem::current_path());
    const bool is_copy = !request_.source_url.empty();
    RWAL_ASSIGN_OR_RETURN(
        auto source_store,
        open_object_store(
            is_copy ? request_.source_url : resolve_url_paths(config.archive_url, config.base_directory),
            config.allow_insecure_network));
    RWAL_ASSIGN_OR_RETURN(auto copy_store,
                          is_copy && !is_dry_run_ ? open_configured_archive(config) : nullptr);
    if (is_copy && !is_dry_run_ && !copy_store)
      return make_error(ErrorCode::kInvalidArgument, "--source requires an archive_url for the copy");
    const SelectedArchive source(std::move(source_store), log_name_);
    const SelectedArchive copy(std::move(copy_store), log_name_);
    const SelectedArchive& archive = is_copy ? copy : source;
    if (restores_all_) return restore_all_logs(config, source.get_index(), archive.get_index());
    RWAL_RETURN_IF_ERROR(log_name_.empty()
                             ? restore_initial_log(config, *source.get_store(), archive.get_store())
                             : restore_catalog_log(config, *source.get_store(), archive.get_store()));
    return ExitStatus::kSuccess;
  }

  Result<ExitStatus> restore_all_logs(const ClusterConfig& config, ArchiveIndex& source,
                                      ArchiveIndex& archive) {
    if (!node_.empty()) {
      RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, node_));
      // A repeated command finds the restored log, which may be running.
      if (std::error_code error; !std::filesystem::exists(node.data_directory / kIdentityName, error) ||
                                 !find_restore_attempts(node).empty())
        RWAL_RETURN_IF_ERROR(restore_initial_log(config, *source.open_view(""), archive.open_view("").get()));
    }
    return restore_all_catalog_logs(config, source, archive,
                                    {request_, {source_clusters_.begin(), source_clusters_.end()}});
  }

  /// `archive` is null only for a dry run.
  Result<void> restore_initial_log(const ClusterConfig& config, ObjectStore& source, ObjectStore* archive) {
    if (const auto node = find_node(config, node_); node && log_id_text_.empty()) {
      RWAL_ASSIGN_OR_RETURN(log_id_text_, find_unfinished_restore_source(*node, source));
    }
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, open_reader(source, log_id_text_));
    if (is_dry_run_) return run_dry_restore(reader);
    RWAL_ASSIGN_OR_RETURN(const auto host, open_initial_log_host(config, node_));
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log, restore_log(*host, *archive, reader));
    fmt::print("created log {:?} with log_id={:016x}, which continues at lsn={}; start all nodes now\n",
               config.log_name, log.log_id, log.next_lsn);
    return report_background_copy();
  }

  Result<void> restore_catalog_log(const ClusterConfig& config, ObjectStore& source,
                                   ObjectStore* archive) const {
    if (is_dry_run_) {
      RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, open_reader(source, log_id_text_));
      return run_dry_restore(reader);
    }
    RWAL_ASSIGN_OR_RETURN(const auto cluster, RunningCluster::connect(config, request_.assumed_stopped,
                                                                      /*creates_catalog=*/true));
    RWAL_ASSIGN_OR_RETURN(const CatalogLog* entry, cluster->find_stopped_log(log_name_));
    const bool selects_entry =
        entry != nullptr && log_id_text_.empty() && !digest_.is_given() && request_.source_url.empty();
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader,
                          open_reader(source, selects_entry ? format_log_id(entry->log_id) : log_id_text_));
    std::string warnings;
    RWAL_ASSIGN_OR_RETURN(const LogSettings settings,
                          entry != nullptr ? entry->settings
                                           : load_restored_settings(*cluster, config.log_budget, source,
                                                                    reader.get_log_id(), warnings));
    RWAL_ASSIGN_OR_RETURN(const auto host, open_catalog_log_host(*cluster, log_name_, node_, settings));
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log, restore_log(*host, *archive, reader));
    fmt::print("{}{}", warnings, describe_started_log(*cluster, log_name_, log));
    return report_background_copy();
  }

  Result<ArchiveReader> open_reader(ObjectStore& store, const std::string& log_id_text) const {
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, digest_.open_reader(store, log_id_text, log_name_));
    if (request_.target.lsn) RWAL_RETURN_IF_ERROR(select_readable_prefix(reader, Lsn{*request_.target.lsn}));
    RWAL_RETURN_IF_ERROR(check_readable_end(reader));
    RWAL_RETURN_IF_ERROR(check_selected_log(reader));
    return reader;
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
    if (digest_.is_given() || !log_name_.empty())
      return check_no_archived_successor(reader.get_store(), reader.get_log_id());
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
    RWAL_RETURN_IF_ERROR(write_output(describe_detached_objects(later)));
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

  Result<void> run_dry_restore(ArchiveReader& reader) const {
    RWAL_RETURN_IF_ERROR(load_point(reader));
    return {};
  }

  Result<ContinuedLog> restore_log(LogHost& host, ObjectStore& archive, ArchiveReader& reader) const {
    return restore_archived_log(host, archive, reader, request_, [&] { return load_point(reader); });
  }

  [[nodiscard]] Result<void> report_background_copy() const {
    if (!request_.copies_in_background) return {};
    return write_output(
        "the nodes copy the history in the background; keep --source while `rwal status` reports that\n");
  }

  ConfigOptions config_options_;
  std::string node_;
  std::string log_name_;  ///< Empty for the initial log.
  std::vector<std::string> source_clusters_;
  bool restores_all_ = false;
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
