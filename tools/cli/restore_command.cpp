#include "archive/format/archive_marker.h"
#include "cli/archive_selection.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/log_setup.h"
#include "cli/replaced_logs.h"
#include "platform/posix_file_system.h"
#include "recovery/archived_state.h"
#include "recovery/branch_selection.h"
#include "recovery/forced_recovery.h"
#include "recovery/restore_point.h"
#include "storage/metadata_files.h"

namespace rwal {
namespace {

tl::unexpected<Error> make_existing_log_error(const ClusterConfig& config, const MetadataReply& reply) {
  return make_error(ErrorCode::kAlreadyExists,
                    "etcd already has log_name={} with log_id={:016x}; restore under a new log_name",
                    config.log_name, reply.record.log_id);
}

Result<std::unique_ptr<FileSystem>> open_unused_directory(const std::filesystem::path& data_directory) {
  RWAL_ASSIGN_OR_RETURN(auto files, open_data_directory(data_directory));
  RWAL_ASSIGN_OR_RETURN(const auto identity, read_identity(*files));
  if (!identity) return files;
  return make_error(ErrorCode::kAlreadyExists, "data_directory={} holds log_id={:016x}; move it away first",
                    data_directory.string(), identity->log_id);
}

bool is_owning_copy(const ArchiveMarker& marker) {
  return marker.parent && !marker.parent->source_url.empty() && !marker.parent->shares_history;
}

Result<void> write_copy_marker(const ClusterConfig& config, const ArchiveMarker& marker) {
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  if (!archive)
    return make_error(ErrorCode::kInvalidArgument, "--source requires an archive_url for the copy");
  // Markers identify the source under any spelling of its URL.
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(*archive));
  if (std::ranges::count(markers, marker.parent->log_id, &ArchiveMarker::log_id) > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "archive_url holds log_id={:016x} of --source; set it to an empty store for the copy",
                      marker.parent->log_id);
  }
  // Two copies would inherit objects under the same keys, and an expiry on one would delete those of both.
  for (const ArchiveMarker& other : markers) {
    if (is_owning_copy(marker) && is_owning_copy(other) && other.log_name != marker.log_name) {
      return make_error(ErrorCode::kInvalidArgument,
                        "archive_url holds the copy log_name={:?}; set it to an empty store for this copy",
                        other.log_name);
    }
  }
  return write_archive_marker(*archive, marker);
}

class RestoreCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1 --dry-run");
    options.add_example("--config drill.toml --node n1 --source file:///mnt/archive --to-lsn 4420");
    config_options_.declare_options(options);
    options.add_option("--node", node_, "The local node, which becomes the first primary")
        .set_value_name("NODE")
        .set_required();
    options.add_option("--log-id", log_id_text_, "Selects one of several archived logs").set_value_name("ID");
    options.add_option("--verify-from", first_lsn_, "First verify the history from this lsn on")
        .set_value_name("LSN");
    options
        .add_option("--source", source_url_, "Start a copy of the log in this archive, which is not changed")
        .set_value_name("URL");
    options.add_flag("--share-history", shares_history_,
                     "For drills: read the history from --source instead of copying its objects");
    options.add_option("--to-lsn", target_.lsn, "The last commit to restore (default: the last archived one)")
        .set_value_name("LSN");
    options.add_option("--to-time", target_.time,
                       "Restore the commits with this RFC 3339 time or an earlier one");
    digest_.declare_options(options);
    declare_assume_stopped(options, assumed_stopped_);
    options.add_flag("--dry-run", is_dry_run_, "Only verify the history and print where it ends");
  }

  Result<ExitStatus> run() override {
    if (target_.lsn && target_.time)
      return make_error(ErrorCode::kInvalidArgument, "--to-lsn excludes --to-time");
    if (shares_history_ && source_url_.empty())
      return make_error(ErrorCode::kInvalidArgument, "--share-history requires --source");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    RWAL_ASSIGN_OR_RETURN(const auto store,
                          open_object_store(source_url_.empty() ? config.archive_url : source_url_,
                                            config.allow_insecure_network));
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader, digest_.open_reader(*store, log_id_text_));
    if (is_dry_run_) {
      RWAL_RETURN_IF_ERROR(load_point(reader));
    } else {
      RWAL_RETURN_IF_ERROR(restore_log(config, reader));
    }
    return ExitStatus::kSuccess;
  }

 private:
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

  Result<RestorePoint> load_point(ArchiveReader& reader) const {
    if (is_dry_run_ || first_lsn_) RWAL_RETURN_IF_ERROR(verify_history(reader));
    RWAL_ASSIGN_OR_RETURN(RestorePoint point, load_restore_point(reader, target_));
    RWAL_RETURN_IF_ERROR(digest_.prove_restore_point(reader, target_, point));
    RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
    const Lsn end_lsn = view.head.position.lsn;
    fmt::print("the history of log_id={:016x} ends at lsn={}; later commits are not in the archive\n",
               reader.get_log_id(), end_lsn);
    if (const Lsn gap_lsn = point.state.archive.extent.gap_end.lsn; gap_lsn != Lsn{})
      fmt::print("its last gap ends at lsn={}\n", gap_lsn);
    if (point.get_last_lsn() < end_lsn)
      fmt::print("not restored: lsn={} to lsn={}\n", point.get_last_lsn() + 1, end_lsn);
    return point;
  }

  Result<void> restore_log(const ClusterConfig& config, ArchiveReader& reader) const {
    ObjectStore& store = reader.get_store();
    const LogId source_id = reader.get_log_id();
    RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, node_));
    RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
    const auto existing = etcd.read_record();
    if (existing) return make_existing_log_error(config, *existing);
    if (existing.error().code != ErrorCode::kNotFound) return make_error(existing.error());

    RWAL_ASSIGN_OR_RETURN(const RestorePoint point, load_point(reader));
    const LogState& state = point.state;
    // The old log may have had other nodes after the restore point.
    RWAL_ASSIGN_OR_RETURN(const LogState last_state, source_url_.empty() && (target_.lsn || target_.time)
                                                         ? load_archived_state(reader)
                                                         : state);
    ReplacedLogs replaced_logs;
    if (source_url_.empty()) {
      RWAL_ASSIGN_OR_RETURN(const OldLog source_log, OldLog::open(config, etcd, &store, source_id));
      RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(source_log));
      replaced_logs.add_log(source_log, last_state);
      RWAL_RETURN_IF_ERROR(check_old_logs_stopped(replaced_logs, node));
    }
    RWAL_ASSIGN_OR_RETURN(const auto files, open_unused_directory(node.data_directory));

    const LogId log_id = generate_log_id();
    const ArchiveMarker marker{
        log_id, ParentLog{source_id, state.end, source_url_, state.get_archive_view(), shares_history_},
        config.log_name};
    if (source_url_.empty()) {
      RWAL_RETURN_IF_ERROR(replaced_logs.mark_superseded(log_id));
      RWAL_RETURN_IF_ERROR(write_archive_marker(store, marker));
    } else {
      RWAL_RETURN_IF_ERROR(write_copy_marker(config, marker));
    }
    RWAL_RETURN_IF_ERROR(
        execute_offline_command(*files, log_id, config.log_budget, SaveSnapshot{create_snapshot(state)}));
    if (point.partial_batch) {
      RWAL_RETURN_IF_ERROR(
          execute_offline_command(*files, log_id, config.log_budget, AppendBatch{*point.partial_batch}));
    }
    // The record comes last, because nodes can start as soon as it exists.
    RWAL_ASSIGN_OR_RETURN(
        const MetadataReply reply,
        etcd.create_record(
            {log_id, state.end.epoch, create_single_member_epoch(node_, state), {{node_, node.address}}}));
    if (!reply.is_swapped) return make_existing_log_error(config, reply);
    fmt::print("created log {:?} with log_id={:016x}, which continues at lsn={}; start all nodes now\n",
               config.log_name, log_id, point.get_last_lsn() + 1);
    if (!source_url_.empty() && !shares_history_)
      fmt::print(
          "the nodes copy the history in the background; keep --source while `rwal status` reports that\n");
    return {};
  }

  Result<void> check_old_logs_stopped(const ReplacedLogs& logs, const NodeConfig& node) const {
    const auto result = logs.check_stopped(node.tls, assumed_stopped_);
    if (result) return {};
    return make_error(
        result.error().code,
        "{}\nA restore ends the archived log. For a drill or an investigation, pass the archive as "
        "--source, and set archive_url to an empty store.",
        result.error().message);
  }

  ConfigOptions config_options_;
  DigestOption digest_;
  std::string source_url_;
  RestoreTarget target_;
  std::vector<std::string> assumed_stopped_;
  std::string node_;
  std::string log_id_text_;
  std::optional<uint64_t> first_lsn_;
  bool shares_history_ = false;
  bool is_dry_run_ = false;
};

const CommandRegistration kRestoreCommand("restore", "Create a new log from the archive",
                                          make_command<RestoreCommand>);

}  // namespace
}  // namespace rwal
