#include "recovery/operations/log_restore.h"

#include "archive/format/archive_head.h"
#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/format/supersession_mark.h"
#include "archive/upload/history_copy.h"
#include "platform/posix_file_system.h"
#include "recovery/archived_state.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/replaced_logs.h"
#include "recovery/operations/restored_removals.h"
#include "recovery/restore_directory.h"
#include "storage/log/metadata_files.h"

namespace rwal {
namespace {

tl::unexpected<Error> make_existing_log_error(const ClusterConfig& config, const MetadataReply& reply) {
  return make_error(ErrorCode::kAlreadyExists,
                    "etcd already has log_name={} with log_id={:016x}; restore under a new log_name",
                    config.log_name, reply.record.log_id);
}

Result<std::unique_ptr<FileSystem>> open_unused_directory(const std::filesystem::path& data_directory) {
  RWAL_ASSIGN_OR_RETURN(auto files, open_data_directory(data_directory));
  const auto attempts = list_restore_attempts(*files);
  if (attempts) return files;
  return make_error(attempts.error().code, "cannot restore into data_directory={}: {}",
                    data_directory.string(), attempts.error().message);
}

/// `open_unused_directory` reports the errors.
std::set<LogId> find_restore_attempts(const NodeConfig& node) {
  const auto files = open_data_directory(node.data_directory, AccessMode::kReadOnly);
  return files ? list_restore_attempts(**files).value_or(std::set<LogId>{}) : std::set<LogId>{};
}

/// Fails unless `current` is empty, or an unfinished restore on `node` has created it and its log has not
/// run.
Result<void> check_unused_record(const ClusterConfig& config, const NodeConfig& node,
                                 const MetadataReply& current) {
  const EpochRecord& record = current.record;
  if (record.log_id == LogId{}) return {};
  if (record.active && record.active->standbys.empty() && find_restore_attempts(node).contains(record.log_id))
    return {};
  return make_existing_log_error(config, current);
}

/// Returns the revision of `unused`, which may have been marked as superseded since it was read.
Result<int64_t> check_record_unchanged(const ClusterConfig& config, EtcdStore& etcd,
                                       const EpochRecord& unused) {
  RWAL_ASSIGN_OR_RETURN(const MetadataReply current, read_record_if_present(etcd));
  if (current.record.log_id != unused.log_id || current.record.active != unused.active)
    return make_existing_log_error(config, current);
  return current.revision;
}

/// Stores `record` in place of `unused`, unless an overlapping restore has taken its log for a failed
/// attempt.
Result<void> replace_unused_record(const ClusterConfig& config, EtcdStore& etcd, ObjectStore& archive,
                                   const EpochRecord& unused, const EpochRecord& record) {
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(archive, record.log_id));
  if (supersession) {
    return make_error(ErrorCode::kAlreadyExists,
                      "an overlapping restore with log_id={:016x} has replaced this one",
                      supersession->successor_log_id);
  }
  RWAL_ASSIGN_OR_RETURN(const int64_t revision, check_record_unchanged(config, etcd, unused));
  RWAL_RETURN_IF_ERROR(replace_record(etcd, revision, record));
  return {};
}

/// If an overlapping restore has created its log instead of that of `marker`, withdraws the marks that name
/// the latter as a successor, and empties its directory.
Result<void> withdraw_overtaken_restore(EtcdStore& etcd, ObjectStore& archive, const ArchiveMarker& marker,
                                        const EpochRecord& unused, FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const MetadataReply current, etcd.read_record());
  const LogId created_id = current.record.log_id;
  if (created_id == marker.log_id || created_id == unused.log_id) return {};
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker created, read_archive_marker(archive, created_id));
  if (!created.parent || created.parent->log_id != marker.parent->log_id) return {};
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(archive, created_id));
  if (supersession && supersession->successor_log_id == marker.log_id)
    RWAL_RETURN_IF_ERROR(write_supersession_mark(archive, created_id, {}));
  RWAL_ASSIGN_OR_RETURN(auto mark, read_supersession_mark(archive, marker.parent->log_id));
  if (mark && mark->supersession && mark->supersession->successor_log_id == marker.log_id) {
    mark->supersession->successor_log_id = created_id;
    RWAL_RETURN_IF_ERROR(write_supersession_mark(archive, marker.parent->log_id, *mark));
  }
  RWAL_RETURN_IF_ERROR(remove_log_files(files));
  return remove_restore_attempts(files);
}

/// The end of a log's archive before its verification.
struct ArchiveEnd {
  ChainPoint head;
  BatchIndex last_index;  ///< On any branch.
};

Result<ArchiveEnd> read_archive_end(ArchiveReader& reader) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  RWAL_ASSIGN_OR_RETURN(const BatchIndex last_index,
                        find_last_archived_index(reader.get_store(), reader.get_log_id()));
  return ArchiveEnd{view.head, last_index};
}

/// Nodes that are stopped now may have run since `end` was read.
Result<void> check_archive_end(ObjectStore& store, LogId log_id, const ArchiveEnd& end) {
  RWAL_ASSIGN_OR_RETURN(const BatchIndex last_index, find_last_archived_index(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later, list_continuing_objects(store, log_id, end.head));
  if (last_index <= end.last_index && later.objects.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "log_id={:016x} has archived batches after lsn={} since this command started, so no log was "
      "created; repeat the command",
      log_id, end.head.position.lsn);
}

bool is_owning_copy(const ArchiveMarker& marker) {
  return marker.parent && !marker.parent->source_url.empty() && !marker.parent->shares_history;
}

Result<void> copy_source_history(ObjectStore& archive, LogId log_id, const RestoreRequest& request,
                                 const LogState& state) {
  if (request.copies_in_background) return {};
  const Result<void> result = copy_whole_history(archive, log_id, state.history);
  if (result) return {};
  return make_error(result.error().code,
                    "cannot copy the history of --source, so no log was created: {}\nRepeat the command, or "
                    "add --copy-in-background to start a copy that depends on its source.",
                    result.error().message);
}

Result<void> write_copy_marker(ObjectStore& archive, const ArchiveMarker& marker) {
  // Markers identify the source under any spelling of its URL.
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(archive));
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
  return write_archive_marker(archive, marker);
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

/// Extends the history of `reader` by the last objects that lack index keys, if their log is stopped.
Result<void> complete_index(const ClusterConfig& config, EtcdStore& etcd, const NodeConfig& node,
                            const RestoreRequest& request, ArchiveReader& reader) {
  ObjectStore& store = reader.get_store();
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later,
                        list_continuing_objects(store, reader.get_log_id(), view.head));
  std::vector<ObjectName> names = reader.get_unindexed_objects();
  for (const StoredObject& object : later.objects) names.push_back(object.name);
  if (names.empty()) return {};
  RWAL_ASSIGN_OR_RETURN(const OldLog log, OldLog::open(config, etcd, &store, reader.get_log_id()));
  RWAL_ASSIGN_OR_RETURN(const LogState state, log.load_last_archived_state());
  ReplacedLogs logs;
  logs.add_log(log, state);
  RWAL_RETURN_IF_ERROR(check_old_logs_stopped(logs, node, request));
  for (const ObjectName& name : names) RWAL_RETURN_IF_ERROR(store_index_entry(store, name));
  if (!later.objects.empty()) reader.set_view(create_object_view(later.objects.back().header));
  return {};
}

}  // namespace

Result<std::string> find_unfinished_restore_source(const NodeConfig& node, ObjectStore& store) {
  const std::set<LogId> attempts = find_restore_attempts(node);
  if (attempts.empty()) return std::string();
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
  for (const ArchiveMarker& marker : markers) {
    if (!marker.parent || !attempts.contains(marker.log_id)) continue;
    RWAL_ASSIGN_OR_RETURN(const bool is_created, is_log_created(store, marker));
    if (is_created) return format_log_id(marker.parent->log_id);
  }
  return std::string();
}

Result<ContinuedLog> restore_archived_log(const ClusterConfig& config, ArchiveReader& reader,
                                          const RestoreRequest& request,
                                          const std::function<Result<RestorePoint>()>& load_point) {
  ObjectStore& store = reader.get_store();
  const LogId source_id = reader.get_log_id();
  RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, request.node));
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  if (!archive)
    return make_error(ErrorCode::kInvalidArgument, "--source requires an archive_url for the copy");
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(const MetadataReply existing, read_record_if_present(etcd));
  RWAL_RETURN_IF_ERROR(check_unused_record(config, node, existing));

  ArchiveEnd archive_end{};
  ReplacedLogs logs_at_start;
  if (request.source_url.empty()) {
    RWAL_ASSIGN_OR_RETURN(const OldLog source_log, OldLog::open(config, etcd, &store, source_id));
    RWAL_RETURN_IF_ERROR(logs_at_start.add_last_successor(source_log));
    logs_at_start.add_log(source_log, {});
    RWAL_RETURN_IF_ERROR(complete_index(config, etcd, node, request, reader));
    RWAL_ASSIGN_OR_RETURN(archive_end, read_archive_end(reader));
  }
  RWAL_ASSIGN_OR_RETURN(RestorePoint point, load_point());
  RWAL_RETURN_IF_ERROR(restore_node_removals(config, node, reader, point.state));
  const LogState& state = point.state;
  // The old log may have had other nodes after the restore point.
  RWAL_ASSIGN_OR_RETURN(const LogState last_state,
                        request.source_url.empty() && (request.target.lsn || request.target.time)
                            ? load_last_readable_state(reader, state)
                            : state);
  ReplacedLogs replaced_logs;
  if (request.source_url.empty()) {
    RWAL_ASSIGN_OR_RETURN(const OldLog source_log, OldLog::open(config, etcd, &store, source_id));
    RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(source_log));
    replaced_logs.add_log(source_log, last_state);
    RWAL_RETURN_IF_ERROR(logs_at_start.check_unchanged());
    RWAL_RETURN_IF_ERROR(check_old_logs_stopped(replaced_logs, node, request));
    RWAL_RETURN_IF_ERROR(check_archive_end(store, source_id, archive_end));
  }
  RWAL_ASSIGN_OR_RETURN(const auto files, open_unused_directory(node.data_directory));
  // Another restore may have finished during the verification.
  RWAL_RETURN_IF_ERROR(check_record_unchanged(config, etcd, existing.record));

  const LogId log_id = generate_log_id();
  const ArchiveMarker marker{.log_id = log_id,
                             .parent = ParentLog{source_id, state.end, request.source_url,
                                                 state.get_archive_view(), request.shares_history},
                             .log_name = config.log_name,
                             .needs_completion = true,
                             .addresses = list_configured_addresses(config),
                             .shared_lsn = point.get_last_lsn()};
  const auto create_restored_log = [&]() -> Result<void> {
    if (request.source_url.empty()) {
      RWAL_RETURN_IF_ERROR(replaced_logs.mark_superseded(log_id));
      RWAL_RETURN_IF_ERROR(replaced_logs.check_still_stopped(node.tls, request.assumed_stopped));
      if (const Result<void> end = check_archive_end(store, source_id, archive_end); !end)
        return make_marked_log_error(end.error());
      RWAL_RETURN_IF_ERROR(write_archive_marker(store, marker));
    } else {
      RWAL_RETURN_IF_ERROR(write_copy_marker(*archive, marker));
      RWAL_RETURN_IF_ERROR(copy_source_history(*archive, log_id, request, state));
    }
    RWAL_RETURN_IF_ERROR(write_restored_log(*files, log_id, config.log_budget, point));
    // Nodes can start as soon as the record exists.
    return replace_unused_record(config, etcd, *archive, existing.record,
                                 {log_id,
                                  state.end.epoch,
                                  create_single_member_epoch(request.node, state),
                                  {{request.node, node.address}}});
  };
  if (Result<void> created = create_restored_log(); !created) {
    std::ignore = withdraw_overtaken_restore(etcd, *archive, marker, existing.record, *files);
    return make_error(std::move(created.error()));
  }
  RWAL_RETURN_IF_ERROR(write_completion_mark(*archive, log_id));
  RWAL_RETURN_IF_ERROR(remove_restore_attempts(*files));
  return ContinuedLog{log_id, point.get_last_lsn() + 1};
}

}  // namespace rwal
