#include "recovery/operations/log_restore.h"

#include "archive/format/archive_marker.h"
#include "platform/posix_file_system.h"
#include "recovery/archived_state.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/replaced_logs.h"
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

Result<void> check_old_logs_stopped(const ReplacedLogs& logs, const NodeConfig& node,
                                    const RestoreRequest& request) {
  const auto result = logs.check_stopped(node.tls, request.assumed_stopped);
  if (result) return {};
  return make_error(
      result.error().code,
      "{}\nA restore ends the archived log. For a drill or an investigation, pass the archive as "
      "--source, and set archive_url to an empty store.",
      result.error().message);
}

}  // namespace

Result<ContinuedLog> restore_archived_log(const ClusterConfig& config, ArchiveReader& reader,
                                          const RestoreRequest& request,
                                          const std::function<Result<RestorePoint>()>& load_point) {
  ObjectStore& store = reader.get_store();
  const LogId source_id = reader.get_log_id();
  RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, request.node));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  const auto existing = etcd.read_record();
  if (existing) return make_existing_log_error(config, *existing);
  if (existing.error().code != ErrorCode::kNotFound) return make_error(existing.error());

  RWAL_ASSIGN_OR_RETURN(const RestorePoint point, load_point());
  const LogState& state = point.state;
  // The old log may have had other nodes after the restore point.
  RWAL_ASSIGN_OR_RETURN(const LogState last_state,
                        request.source_url.empty() && (request.target.lsn || request.target.time)
                            ? load_archived_state(reader)
                            : state);
  ReplacedLogs replaced_logs;
  if (request.source_url.empty()) {
    RWAL_ASSIGN_OR_RETURN(const OldLog source_log, OldLog::open(config, etcd, &store, source_id));
    RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(source_log));
    replaced_logs.add_log(source_log, last_state);
    RWAL_RETURN_IF_ERROR(check_old_logs_stopped(replaced_logs, node, request));
  }
  RWAL_ASSIGN_OR_RETURN(const auto files, open_unused_directory(node.data_directory));

  const LogId log_id = generate_log_id();
  const ArchiveMarker marker{
      log_id,
      ParentLog{source_id, state.end, request.source_url, state.get_archive_view(), request.shares_history},
      config.log_name};
  if (request.source_url.empty()) {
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
  RWAL_ASSIGN_OR_RETURN(const MetadataReply reply,
                        etcd.create_record({log_id,
                                            state.end.epoch,
                                            create_single_member_epoch(request.node, state),
                                            {{request.node, node.address}}}));
  if (!reply.is_swapped) return make_existing_log_error(config, reply);
  return ContinuedLog{log_id, point.get_last_lsn() + 1};
}

}  // namespace rwal
