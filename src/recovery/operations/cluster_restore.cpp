#include "recovery/operations/cluster_restore.h"

#include "archive/format/completion_mark.h"
#include "archive/format/deletion_mark.h"
#include "platform/worker_pool.h"
#include "recovery/archived_epochs.h"
#include "recovery/branch_selection.h"
#include "recovery/operations/catalog_log_host.h"

namespace rwal {
namespace {

/// Each holds a few chunks in memory.
constexpr size_t kConcurrentRestoreCount = 32;

struct LogOutcome {
  size_t ClusterRestoreCounts::*count = nullptr;
  std::string description;
  std::string warnings;
};

/// The cluster has `log`, and `source_id` is the archive's current log of that name.
Result<LogOutcome> check_present_log(ObjectStore& archive, const CatalogLog& log, LogId source_id) {
  if (log.log_id != source_id) {
    RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(archive, log.log_id));
    if (!marker.parent || marker.parent->log_id != source_id) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "the cluster has another log of this name, with log_id={:016x}, and not log_id={:016x}", log.log_id,
          source_id);
    }
    // Its restore may have been interrupted after the commit point.
    RWAL_RETURN_IF_ERROR(ignore_cold_storage(write_completion_mark(archive, log.log_id)));
  }
  return LogOutcome{&ClusterRestoreCounts::present_count,
                    fmt::format("is already in the cluster, with log_id={:016x}", log.log_id)};
}

Result<LogOutcome> restore_missing_log(const ClusterConfig& config, RunningCluster& cluster,
                                       ObjectStore& source, ObjectStore& archive, const std::string& log_name,
                                       const ClusterRestoreRequest& request) {
  const auto skip_log = [](std::string_view reason) {
    return LogOutcome{&ClusterRestoreCounts::skipped_count, fmt::format("is skipped: {}", reason)};
  };
  const Result<LogId> source_id = select_archived_log(source, "", log_name, request.cluster_names);
  if (!source_id && source_id.error().code == ErrorCode::kNotFound) return skip_log("it was never created");
  // Several deleted logs can have had the name.
  if (!source_id && are_all_logs_deleted(source).value_or(false)) return skip_log("it was deleted");
  RWAL_RETURN_IF_ERROR(source_id);
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(source, *source_id));
  if (const std::string name = marker.log_name.substr(0, marker.log_name.find('/'));
      !request.cluster_names.contains(name))
    return skip_log(
        fmt::format("it belongs to another cluster; to include it, pass --source-cluster {}", name));
  RWAL_ASSIGN_OR_RETURN(const bool is_deleted, has_deletion_mark(source, *source_id));
  if (is_deleted) return skip_log("it was deleted");
  const std::map<std::string, CatalogLog>& logs = cluster.get_initial_catalog().logs;
  if (logs.contains(log_name)) return check_present_log(archive, logs.at(log_name), *source_id);
  RWAL_ASSIGN_OR_RETURN(const bool has_objects, has_archived_objects(source, *source_id));
  if (!has_objects && !marker.parent) return skip_log("it has archived nothing");

  ArchiveReader reader(source, *source_id);
  reader.set_epoch_loader(std::bind_front(load_archived_epochs, std::ref(source), *source_id));
  reader.include_unindexed_objects();
  LogOutcome outcome{&ClusterRestoreCounts::restored_count};
  RWAL_ASSIGN_OR_RETURN(const LogSettings settings, load_restored_settings(cluster, config.log_budget, source,
                                                                           *source_id, outcome.warnings));
  RWAL_ASSIGN_OR_RETURN(const auto host, open_catalog_log_host(cluster, log_name, /*node=*/"", settings));
  const auto load_point = [&]() -> Result<RestorePoint> {
    if (request.restore.source_url.empty())
      RWAL_RETURN_IF_ERROR(check_no_archived_successor(source, *source_id));
    RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
    RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later,
                          list_continuing_objects(source, *source_id, view.head));
    outcome.warnings += describe_detached_objects(later);
    return load_restore_point(reader, request.restore.target);
  };
  RWAL_ASSIGN_OR_RETURN(const ContinuedLog log,
                        restore_archived_log(*host, archive, reader, request.restore, load_point));
  outcome.description = fmt::format("has log_id={:016x}, and continues at lsn={}", log.log_id, log.next_lsn);
  return outcome;
}

}  // namespace

Result<ClusterRestoreCounts> restore_catalog_logs(const ClusterConfig& config, RunningCluster& cluster,
                                                  ArchiveIndex& source, ArchiveIndex& archive,
                                                  const ClusterRestoreRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const std::vector<std::string> log_names, source.list_log_names());
  std::vector<std::future<Result<LogOutcome>>> calls;
  WorkerPool pool("rwal-restore", kConcurrentRestoreCount);
  calls.reserve(log_names.size());
  for (const std::string& log_name : log_names) {
    calls.push_back(pool.submit_call([&]() -> Result<LogOutcome> {
      if (log_name == config.log_name)
        return make_error(ErrorCode::kAlreadyExists, "the cluster's initial log has this name");
      return restore_missing_log(config, cluster, *source.open_view(log_name), *archive.open_view(log_name),
                                 log_name, request);
    }));
  }
  ClusterRestoreCounts counts;
  for (size_t index = 0; index < calls.size(); ++index) {
    const Result<LogOutcome> result = calls[index].get();
    const LogOutcome outcome = result ? *result
                                      : LogOutcome{&ClusterRestoreCounts::failed_count,
                                                   "is not restored: " + result.error().message};
    ++(counts.*outcome.count);
    RWAL_RETURN_IF_ERROR(request.report_log(
        fmt::format("log {:?} {}\n{}", log_names[index], outcome.description, outcome.warnings)));
  }
  return counts;
}

}  // namespace rwal
