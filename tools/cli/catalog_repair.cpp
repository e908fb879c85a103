#include "cli/catalog_repair.h"

#include <algorithm>

#include "client/runtime/admin_cluster.h"
#include "metadata/catalog_store.h"
#include "platform/worker_pool.h"
#include "recovery/archive_index.h"
#include "recovery/catalog_rebuild.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/old_log.h"

namespace rwal {
namespace {

constexpr Duration kCatalogProbeTimeout = std::chrono::seconds(5);
constexpr size_t kRebuildThreadCount = 32;

void add_catalog_probes(AdminCluster& admin, const std::map<std::string, CatalogNode>& nodes,
                        std::vector<CatalogProbe>& probes) {
  std::vector<std::pair<NodeAddress, std::future<Result<ResponseBody>>>> calls;
  WorkerPool pool("rwal-probe", nodes.size());
  for (const auto& [name, node] : nodes) {
    const NodeAddress target{name, node.address};
    if (std::ranges::count(probes, target, &CatalogProbe::target) > 0) continue;
    std::erase_if(probes, [&](const CatalogProbe& probe) { return probe.target.node == target.node; });
    calls.emplace_back(target, pool.submit_call([&admin, target] {
      return admin.call_node(target.address, GetNodeSummary{.includes_catalog = true}, kCatalogProbeTimeout);
    }));
  }
  for (auto& [target, call] : calls) probes.push_back({target, extract_response<NodeSummary>(call.get())});
}

/// Asks the configured nodes, and then those of the newest catalog. Returns that catalog.
Result<Catalog> probe_catalogs(const ClusterConfig& config, std::vector<CatalogProbe>& probes) {
  ClientOptions options{
      .tls = config.client_tls, .is_operator = true, .deny_list_file = config.deny_list_file};
  Catalog newest;
  for (const NodeConfig& node : config.nodes) {
    options.servers.push_back(node.address);
    newest.nodes[node.name] = {node.rack, node.address};
  }
  RWAL_ASSIGN_OR_RETURN(Cluster cluster, Cluster::connect(options, kCatalogProbeTimeout));
  AdminCluster admin(std::move(cluster));
  for (std::optional<uint64_t> generation;
       std::exchange(generation, newest.generation) != newest.generation;) {
    add_catalog_probes(admin, newest.nodes, probes);
    RWAL_ASSIGN_OR_RETURN(newest, select_newest_catalog(probes));
  }
  // A node whose answer is refused must not count as one without a catalog.
  for (const CatalogProbe& probe : probes) {
    if (newest.generation == 0 && !probe.summary &&
        probe.summary.error().code == ErrorCode::kPermissionDenied)
      return make_error(probe.summary.error());
  }
  return newest;
}

struct RecordRepair {
  size_t rebuilt_count = 0;
  std::vector<Error> errors;
  bool has_unverified_record = false;  ///< etcd has it, and it may be stale.
};

/// `archive` may be null.
void repair_records(const ClusterConfig& config, EtcdStore& etcd, ArchiveIndex* archive,
                    const Catalog& catalog, std::span<const CatalogLog* const> logs,
                    std::span<const CatalogProbe> probes, RecordRepair& repair) {
  const auto record_error = [&](std::string_view record_name, const Error& error, bool may_exist) {
    repair.errors.push_back(format_error(error.code, "{}: {}", record_name, error.message));
    repair.has_unverified_record |= may_exist;
  };
  std::vector<RecordOperation> reads;
  for (const CatalogLog* log : logs)
    reads.push_back({format_record_name(catalog.cluster_name, log->log_name)});
  const RecordResults replies = etcd.execute_operations(reads);
  const auto rebuild_record = [&](size_t index) -> Result<EpochRecord> {
    if (!replies[index] && replies[index].error().code != ErrorCode::kNotFound)
      return make_error(replies[index].error());
    const EpochRecord current = replies[index].value_or(MetadataReply{}).record;
    RWAL_ASSIGN_OR_RETURN(EpochRecord record, rebuild_log_record(catalog, *logs[index], current, probes));
    if (record == current || archive == nullptr) return record;
    RWAL_RETURN_IF_ERROR(check_rebuilt_record(config, archive->open_view(logs[index]->log_name).get(),
                                              /*was_archived=*/true, record));
    return record;
  };
  std::vector<std::future<Result<EpochRecord>>> calls;
  WorkerPool pool("rwal-rebuild", archive != nullptr ? kRebuildThreadCount : 0);
  calls.reserve(logs.size());
  for (size_t index = 0; index < logs.size(); ++index)
    calls.push_back(pool.submit_call([&rebuild_record, index] { return rebuild_record(index); }));
  std::vector<RecordOperation> swaps;
  for (size_t index = 0; index < logs.size(); ++index) {
    const bool is_absent = !replies[index] && replies[index].error().code == ErrorCode::kNotFound;
    const MetadataReply current = replies[index].value_or(MetadataReply{});
    const Result<EpochRecord> record = calls[index].get();
    if (!record) {
      record_error(reads[index].record_name, record.error(), !is_absent);
    } else if (*record != current.record) {
      swaps.push_back({reads[index].record_name, RecordSwap{current.revision, *record}});
    }
  }
  if (swaps.empty()) return;
  const RecordResults results = etcd.execute_operations(swaps);
  for (size_t index = 0; index < swaps.size(); ++index) {
    if (results[index] && results[index]->is_swapped) {
      ++repair.rebuilt_count;
    } else {
      record_error(swaps[index].record_name,
                   results[index] ? Error{ErrorCode::kAlreadyExists, "a node has changed the record"}
                                  : results[index].error(),
                   /*may_exist=*/true);
    }
  }
}

}  // namespace

Result<void> repair_catalog(const ClusterConfig& config, EtcdStore& etcd, const std::string& selected_name) {
  std::vector<CatalogProbe> probes;
  RWAL_ASSIGN_OR_RETURN(Catalog catalog, probe_catalogs(config, probes));
  if (!selected_name.empty() && !catalog.logs.contains(selected_name))
    return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", selected_name);
  if (catalog.generation == 0) return {};
  if (catalog.cluster_name != config.get_cluster_name()) {
    return make_error(ErrorCode::kLogMismatch, "the nodes have cluster_name={}, expected {}",
                      catalog.cluster_name, config.get_cluster_name());
  }
  CatalogStore store(etcd, catalog.cluster_name);
  RWAL_RETURN_IF_ERROR(store.refresh_catalog());
  RWAL_ASSIGN_OR_RETURN(const std::optional<uint64_t> generation,
                        select_rebuilt_generation(catalog, store.get_catalog()->generation,
                                                  store.check_integrity().has_value(), probes));
  if (!generation) catalog = *store.get_catalog();
  if (generation && !selected_name.empty())
    return make_error(ErrorCode::kLogMismatch,
                      "etcd's catalog is stale too; repeat this command without --log");
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  const auto index = archive ? std::make_unique<ArchiveIndex>(*archive) : nullptr;

  std::vector<const CatalogLog*> logs;
  logs.reserve(catalog.logs.size());
  for (const auto& [log_name, log] : catalog.logs) {
    if (!selected_name.empty() && log_name != selected_name) continue;
    if (log.is_stopped()) {
      fmt::print(
          "log {:?} is stopped, so its record is not checked; repeat this command once it has started\n",
          log_name);
    } else {
      logs.push_back(&log);
    }
  }
  RecordRepair repair;
  for (size_t start = 0; start < logs.size(); start += kMaxRecordOperationCount)
    repair_records(config, etcd, index.get(), catalog,
                   std::span(logs).subspan(start, std::min(kMaxRecordOperationCount, logs.size() - start)),
                   probes, repair);
  fmt::print("rebuilt the records of {} of the {} created logs\n", repair.rebuilt_count, logs.size());
  // The stale catalog is what keeps replaced members from using a stale record.
  if (generation && !repair.has_unverified_record) {
    catalog.generation = *generation;
    RWAL_RETURN_IF_ERROR(store.replace_catalog(catalog));
    fmt::print("rebuilt the catalog with generation={}\n", catalog.generation);
  }
  if (repair.errors.empty()) return {};
  return make_error(repair.errors.front().code,
                    "record_count={} could not be checked; repeat this command. The first is {}",
                    repair.errors.size(), repair.errors.front().message);
}

}  // namespace rwal
