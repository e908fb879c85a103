#include "recovery/operations/log_setup.h"

#include <algorithm>

#include "archive/audit/archive_branches.h"
#include "archive/format/archive_head.h"
#include "archive/format/archive_marker.h"
#include "archive/format/unmarked_logs.h"
#include "client/runtime/admin_client.h"
#include "metadata/catalog_store.h"
#include "platform/worker_pool.h"

namespace rwal {
namespace {

Result<void> write_marker(const ClusterConfig& config, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto store, open_configured_archive(config));
  // The marker of a recovered or restored log also names its parent, and must stay as it is.
  if (read_archive_marker(*store, log_id)) return {};
  return write_archive_marker(*store, {.log_id = log_id, .log_name = config.log_name});
}

Result<void> mark_catalog_logs(const ClusterConfig& config, const EtcdStore& etcd) {
  CatalogStore catalog(etcd, config.get_cluster_name());
  // The etcd user of a cluster with one log may be limited to that log's key.
  if (Result<void> result = catalog.refresh_catalog(); !result)
    return result.error().code == ErrorCode::kPermissionDenied ? Result<void>() : result;
  std::vector<CatalogLog> logs;
  for (const auto& [log_name, log] : catalog.get_catalog()->logs) logs.push_back(log);
  RWAL_ASSIGN_OR_RETURN(const auto store, open_configured_archive(config));
  return write_catalog_markers(*store, config.get_cluster_name(), logs);
}

/// A new log starts at lsn 1 and knows of no fork, so it would accept the lsns that engines have stored.
Result<void> check_no_archived_history(const ClusterConfig& config) {
  RWAL_ASSIGN_OR_RETURN(const auto store, open_configured_archive(config));
  RWAL_RETURN_IF_ERROR(check_no_unmarked_log(*store, "give the new log another archive_url"));
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(*store));
  for (const ArchiveMarker& marker : markers) {
    if (!marker.log_name.empty() && marker.log_name != config.log_name) continue;
    RWAL_ASSIGN_OR_RETURN(const auto branches, list_archive_branches(*store, marker.log_id));
    RWAL_ASSIGN_OR_RETURN(Lsn last_lsn, find_last_stored_lsn(*store, marker.log_id, branches.front().head));
    RWAL_ASSIGN_OR_RETURN(const auto detached, list_objects(*store, marker.log_id, last_lsn + 1));
    if (!detached.empty()) last_lsn = detached.back().last_lsn;
    if (last_lsn == Lsn{}) continue;
    return make_error(
        ErrorCode::kAlreadyExists,
        "archive_url holds log_id={:016x} through lsn={}; continue it with `rwal etcd rebuild` if its nodes "
        "have their data, or else with `rwal restore`; a new log needs another archive_url",
        marker.log_id, last_lsn);
  }
  return {};
}

Result<bool> query_inherits_archive(const ClusterConfig& config, LogId log_id) {
  constexpr std::chrono::seconds kQueryTimeout{10};
  ClientOptions options{.tls = config.client_tls, .deny_list_file = config.deny_list_file};
  for (const NodeConfig& node : config.nodes) options.servers.push_back(node.address);
  RWAL_ASSIGN_OR_RETURN(Client connection, Client::connect(options, kQueryTimeout));
  AdminClient client(std::move(connection));
  RWAL_ASSIGN_OR_RETURN(const NodeStatus status, client.get_primary_status(kQueryTimeout));
  RWAL_ASSIGN_OR_RETURN(const auto history, extract_response<std::vector<EpochHistoryEntry>>(
                                                client.call_primary(GetHistory{}, kQueryTimeout)));
  return status.archived_lsn != Lsn{} && std::ranges::any_of(history, [&](const EpochHistoryEntry& entry) {
           return entry.start.log_id != log_id;
         });
}

Result<void> check_no_inherited_archive(const ClusterConfig& config, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto store, open_configured_archive(config));
  const auto marker = read_archive_marker(*store, log_id);
  if (marker) return {};
  if (marker.error().code != ErrorCode::kLogMismatch) return make_error(marker.error());
  const Result<bool> inherits_archive = query_inherits_archive(config, log_id);
  if (!inherits_archive) {
    return make_error(
        inherits_archive.error().code,
        "cannot ask the primary whether the log inherits archived history; pass --abandon-archive "
        "if the log was never recovered or restored: {}",
        inherits_archive.error().message);
  }
  if (!*inherits_archive) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      "log_id={:016x} was recovered or restored, and only its marker in the previous store links it to "
      "its earlier history; copy that store to archive_url instead, or pass --abandon-archive if it is "
      "permanently lost",
      log_id);
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_configured_archive(const ClusterConfig& config) {
  if (config.archive_url.empty()) return nullptr;
  return open_object_store(resolve_url_paths(config.archive_url, config.base_directory),
                           config.allow_insecure_network);
}

Result<EpochRecord> create_log(const ClusterConfig& config, uint32_t format_version) {
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  Result<MetadataReply> reply = etcd.read_record();
  if (!reply && reply.error().code == ErrorCode::kNotFound) {
    EpochRecord record{.log_id = generate_log_id(), .initial_format_version = format_version};
    // Programs may have stored lsns of the deleted log, which shares no commit with this one.
    RWAL_ASSIGN_OR_RETURN(const std::optional<LogId> previous_id, etcd.find_previous_log_id());
    if (previous_id) record.related_branches.push_back({.log_id = *previous_id});
    // The marker comes first, so that a failure leaves no log whose archive the nodes would refuse.
    if (!config.archive_url.empty()) {
      RWAL_RETURN_IF_ERROR(check_no_archived_history(config));
      RWAL_RETURN_IF_ERROR(write_marker(config, record.log_id));
    }
    reply = etcd.create_record(record);
  }
  RWAL_RETURN_IF_ERROR(reply);
  if (reply->is_swapped) return reply->record;
  return make_error(ErrorCode::kAlreadyExists, "log {:?} already exists with log_id={:016x}", config.log_name,
                    reply->record.log_id);
}

Result<void> write_catalog_markers(ObjectStore& store, const std::string& cluster_name,
                                   const std::vector<CatalogLog>& logs) {
  constexpr size_t kMarkerThreadCount = 32;
  std::vector<std::future<Result<void>>> calls;
  WorkerPool pool("rwal-marker", kMarkerThreadCount);
  calls.reserve(logs.size());
  for (const CatalogLog& log : logs) {
    calls.push_back(pool.submit_call([&] {
      const Result<void> result = write_archive_marker(
          store, {.log_id = log.log_id, .log_name = format_record_name(cluster_name, log.log_name)});
      // The marker of a recovered or restored log also names its parent.
      return !result && result.error().code == ErrorCode::kAlreadyExists
                 ? check_archive_marker(store, log.log_id)
                 : result;
    }));
  }
  for (auto& call : calls) RWAL_RETURN_IF_ERROR(call.get());
  return {};
}

Result<LogId> add_archive(const ClusterConfig& config, bool abandons_archive) {
  if (config.archive_url.empty()) return make_error(ErrorCode::kInvalidArgument, "archive_url is not set");
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(const MetadataReply reply, etcd.read_record());
  if (!abandons_archive) RWAL_RETURN_IF_ERROR(check_no_inherited_archive(config, reply.record.log_id));
  RWAL_RETURN_IF_ERROR(write_marker(config, reply.record.log_id));
  RWAL_RETURN_IF_ERROR(mark_catalog_logs(config, etcd));
  return reply.record.log_id;
}

}  // namespace rwal
