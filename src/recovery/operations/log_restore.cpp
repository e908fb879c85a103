#include "recovery/operations/log_restore.h"

#include "archive/format/archive_head.h"
#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/upload/history_copy.h"
#include "placement/catalog.h"
#include "recovery/archived_state.h"
#include "recovery/operations/branch_creation.h"
#include "recovery/operations/restored_removals.h"

namespace rwal {
namespace {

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

Result<void> check_copy_destination(ObjectStore& archive, const std::string& log_name,
                                    const ParentLog& parent) {
  // Markers identify the source under any spelling of its URL.
  RWAL_ASSIGN_OR_RETURN(const auto source_marker, find_archive_marker(archive, parent.log_id));
  if (source_marker) {
    return make_error(ErrorCode::kInvalidArgument,
                      "archive_url holds log_id={:016x} of --source; set it to an empty store for the copy",
                      parent.log_id);
  }
  if (parent.shares_history) return {};
  // Two copies would inherit objects under the same keys, and an expiry on one would delete those of both.
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(archive));
  for (const ArchiveMarker& other : markers) {
    if (is_owning_copy(other) && other.log_name != log_name) {
      return make_error(ErrorCode::kInvalidArgument,
                        "archive_url holds the copy log_name={:?}; set it to an empty store for this copy",
                        other.log_name);
    }
  }
  // The listing of a catalog log omits a copy that is the initial log.
  if (std::ranges::any_of(markers, is_owning_copy) || !read_archive_marker(archive, parent.log_id)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "archive_url holds another copy of log_id={:016x}; set it to an empty store for this copy",
      parent.log_id);
}

/// The logs that a restore in place ends.
struct EndingLogs {
  explicit EndingLogs(const StopPolicy& policy) : successors(policy), sources(policy) {}

  /// `state` is the last one of `source_id`. `replaced_id` is a further log, or zero.
  Result<void> add_logs(LogHost& host, ObjectStore& store, LogId source_id, const LogState& state,
                        LogId replaced_id) {
    RWAL_ASSIGN_OR_RETURN(const OldLog source,
                          OldLog::open(host.get_config(), host.get_etcd(), &store, source_id));
    sources.add_log(source, state);
    RWAL_RETURN_IF_ERROR(successors.add_last_successor(source));
    if (replaced_id == LogId{} || replaced_id == source_id) return {};
    RWAL_ASSIGN_OR_RETURN(const OldLog replaced,
                          OldLog::open(host.get_config(), host.get_etcd(), &store, replaced_id));
    return successors.add_archived_log(replaced);
  }

  [[nodiscard]] Result<void> check_stopped() const {
    const Result<Epoch> result = successors.check_stopped(&sources);
    if (result) return {};
    return make_error(
        result.error().code,
        "{}\nA restore ends the archived log. For a drill or an investigation, pass the archive as "
        "--source, and set archive_url to an empty store.",
        result.error().message);
  }

  ReplacedLogs successors;
  ReplacedLogs sources;
};

/// Extends the history of `reader` by the last objects that lack index keys, if their log is stopped.
Result<void> complete_index(LogHost& host, const StopPolicy& policy, ArchiveReader& reader) {
  ObjectStore& store = reader.get_store();
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later,
                        list_continuing_objects(store, reader.get_log_id(), view.head));
  std::vector<ObjectName> names = reader.get_unindexed_objects();
  for (const StoredObject& object : later.objects) names.push_back(object.name);
  if (names.empty()) return {};
  RWAL_ASSIGN_OR_RETURN(const OldLog log,
                        OldLog::open(host.get_config(), host.get_etcd(), &store, reader.get_log_id()));
  EndingLogs logs(policy);
  RWAL_RETURN_IF_ERROR(logs.sources.add_archived_log(log));
  RWAL_RETURN_IF_ERROR(logs.check_stopped());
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

Result<ContinuedLog> restore_archived_log(LogHost& host, ObjectStore& archive, ArchiveReader& reader,
                                          const RestoreRequest& request,
                                          const std::function<Result<RestorePoint>()>& load_point) {
  const ClusterConfig& config = host.get_config();
  ObjectStore& store = reader.get_store();
  const LogId source_id = reader.get_log_id();
  const bool is_copy = !request.source_url.empty();
  const StopPolicy policy = host.create_stop_policy(request.assumed_stopped);
  RWAL_ASSIGN_OR_RETURN(const MetadataReply existing, read_record_if_present(host.get_etcd()));
  RWAL_ASSIGN_OR_RETURN(const LogId replaced_id, host.find_replaced_log(existing.record, is_copy));

  ArchiveEnd archive_end{};
  EndingLogs logs_at_start(policy);
  if (!is_copy) {
    RWAL_RETURN_IF_ERROR(logs_at_start.add_logs(host, store, source_id, {}, replaced_id));
    RWAL_RETURN_IF_ERROR(complete_index(host, policy, reader));
    RWAL_ASSIGN_OR_RETURN(archive_end, read_archive_end(reader));
  }
  RWAL_ASSIGN_OR_RETURN(RestorePoint point, load_point());
  // Only the initial log records the removal of a node.
  if (!parse_record_name(config.log_name))
    RWAL_RETURN_IF_ERROR(restore_node_removals(config, host.get_node(), reader, point.state));
  const LogState& state = point.state;
  EndingLogs logs(policy);
  if (!is_copy) {
    // The old log may have had other nodes after the restore point.
    RWAL_ASSIGN_OR_RETURN(const LogState last_state, request.target.lsn || request.target.time
                                                         ? load_last_readable_state(reader, state)
                                                         : state);
    RWAL_RETURN_IF_ERROR(logs.add_logs(host, store, source_id, last_state, replaced_id));
    RWAL_RETURN_IF_ERROR(logs_at_start.successors.check_unchanged());
    RWAL_RETURN_IF_ERROR(logs_at_start.sources.check_unchanged());
    RWAL_RETURN_IF_ERROR(logs.check_stopped());
    RWAL_RETURN_IF_ERROR(check_archive_end(store, source_id, archive_end));
  }
  RWAL_RETURN_IF_ERROR(host.open_empty_store());
  // Another restore may have finished during the verification.
  RWAL_RETURN_IF_ERROR(read_unchanged_record(host, existing.record));
  const ParentLog parent{source_id, state.end, request.source_url, state.get_archive_view(),
                         request.shares_history};
  if (is_copy) RWAL_RETURN_IF_ERROR(check_copy_destination(archive, config.log_name, parent));

  const EpochRecord record = create_branch_record(host.get_node(), state, state.end.epoch);
  const auto check_plan = [&] {
    return is_copy ? Result<void>() : check_archive_end(store, source_id, archive_end);
  };
  const auto write_store = [&]() -> Result<void> {
    if (is_copy) RWAL_RETURN_IF_ERROR(copy_source_history(archive, record.log_id, request, state));
    return host.write_restored_log(record.log_id, point);
  };
  return create_branch(host, &archive,
                       {existing, record, parent, point.get_last_lsn(), std::move(logs.successors),
                        std::move(logs.sources), check_plan, write_store});
}

}  // namespace rwal
