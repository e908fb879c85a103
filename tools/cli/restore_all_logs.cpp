#include "cli/restore_all_logs.h"

#include <thread>

#include "archive/format/archive_lineage.h"
#include "recovery/operations/node_probe.h"

namespace rwal {
namespace {

constexpr Duration kFirstNodeTimeout = std::chrono::minutes(10);
/// A node that starts later gets its share from the controller.
constexpr Duration kLastNodeTimeout = std::chrono::seconds(30);

void wait_for_configured_nodes(const ClusterConfig& config) {
  std::vector<NodeAddress> nodes;
  nodes.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) nodes.push_back({node.name, node.address});
  TimePoint deadline = TimePoint::clock::now() + kFirstNodeTimeout;
  for (; TimePoint::clock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    const std::vector<NodeProbe> probes = probe_nodes(nodes, config.client_tls, config.deny_list_file);
    const auto has_started = [](const NodeProbe& probe) { return probe.status.has_value(); };
    if (std::ranges::all_of(probes, has_started)) return;
    if (std::ranges::any_of(probes, has_started))
      deadline = std::min(deadline, TimePoint::clock::now() + kLastNodeTimeout);
  }
}

/// The default `cluster_name` is the name of the initial log, which a restore may have changed.
Result<void> add_earlier_cluster_names(const ClusterConfig& config, ObjectStore& archive,
                                       std::set<std::string>& cluster_names) {
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(const MetadataReply reply, etcd.read_record());
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(archive, reply.record.log_id));
  for (const ArchivedLog& log : lineage) {
    RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(*log.store, log.log_id));
    cluster_names.insert(marker.log_name);
  }
  return {};
}

}  // namespace

Result<ExitStatus> restore_all_catalog_logs(const ClusterConfig& config, ArchiveIndex& source,
                                            ArchiveIndex& archive, ClusterRestoreRequest request) {
  request.cluster_names.insert(config.get_cluster_name());
  RWAL_RETURN_IF_ERROR(add_earlier_cluster_names(config, *archive.open_view(""), request.cluster_names));
  RWAL_ASSIGN_OR_RETURN(const auto log_names, source.list_log_names());
  ClusterRestoreCounts counts;
  if (!log_names.empty()) {
    RWAL_RETURN_IF_ERROR(write_output(
        fmt::format("the archive has log_count={} more; waiting for the nodes\n", log_names.size())));
    wait_for_configured_nodes(config);
    RWAL_ASSIGN_OR_RETURN(const auto cluster, RunningCluster::connect(config, request.restore.assumed_stopped,
                                                                      /*creates_catalog=*/true));
    request.report_log = write_output;
    RWAL_ASSIGN_OR_RETURN(counts, restore_catalog_logs(config, *cluster, source, archive, request));
  }
  fmt::print("restored_count={} present_count={} skipped_count={} failed_count={}\n", counts.restored_count,
             counts.present_count, counts.skipped_count, counts.failed_count);
  if (counts.failed_count == 0) return ExitStatus::kSuccess;
  return make_error(
      ErrorCode::kUnavailable,
      "log_count={} are not restored; correct the causes and repeat this command, or use --log for "
      "each",
      counts.failed_count);
}

}  // namespace rwal
