#include "recovery/catalog_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "format/tagged_codec.h"
#include "placement/catalog_schema.h"

namespace rwal {
namespace {

/// A silent node may have a later generation than any other, and must then not take the new one for stale.
constexpr uint64_t kSkippedGenerationCount = 1000;

/// Returns what `rebuild_epoch_record` needs.
NodeStatus convert_to_status(const NodeAddress& node, const ReplicaSummary& replica) {
  NodeStatus status{.node = node.node,
                    .log_id = replica.log_id,
                    .role = replica.role,
                    .fence_epoch = replica.fence_epoch,
                    .active = replica.active,
                    .nodes = {node},
                    .problems = replica.problems};
  status.last_stored_epoch = replica.last_stored_epoch;
  return status;
}

/// A silent node may still be a member, although its replica has moved. A pair spans two racks, so one
/// failure for each rack suffices. A node that has left the catalog counts only if it is the sole failure.
void add_unlisted_failures(const Catalog& catalog, std::span<const NodeProbe> unlisted_failures,
                           std::vector<NodeProbe>& replicas) {
  std::set<std::string> silent_racks;
  const auto record_silent_rack = [&](const NodeProbe& probe) {
    const auto node = catalog.nodes.find(probe.target.node);
    return node != catalog.nodes.end() && silent_racks.insert(node->second.rack).second;
  };
  for (const NodeProbe& probe : replicas) {
    if (!probe.status) record_silent_rack(probe);
  }
  for (const NodeProbe& probe : unlisted_failures) {
    if (record_silent_rack(probe)) replicas.push_back(probe);
  }
  if (silent_racks.empty() && !unlisted_failures.empty()) replicas.push_back(unlisted_failures.front());
}

}  // namespace

Result<Catalog> select_newest_catalog(std::span<const CatalogProbe> probes) {
  const NodeSummary* newest = nullptr;
  for (const CatalogProbe& probe : probes) {
    if (probe.summary &&
        (newest == nullptr || probe.summary->catalog_generation > newest->catalog_generation))
      newest = &*probe.summary;
  }
  if (newest == nullptr) return make_error(probes.front().summary.error());
  return decode_tagged<Catalog>(SharedBytes(newest->encoded_catalog));
}

Result<std::optional<uint64_t>> select_rebuilt_generation(const Catalog& newest, uint64_t etcd_generation,
                                                          bool is_etcd_intact,
                                                          std::span<const CatalogProbe> probes) {
  uint64_t generation = newest.generation;
  std::set<std::string> silent_racks;
  std::vector<std::string> failures;
  for (const CatalogProbe& probe : probes) {
    if (probe.summary) {
      generation = std::max(generation, probe.summary->highest_generation);
    } else if (const auto node = newest.nodes.find(probe.target.node); node != newest.nodes.end()) {
      silent_racks.insert(node->second.rack);
      failures.push_back(fmt::format("node={}: {}", probe.target.node, probe.summary.error().message));
    }
  }
  if (etcd_generation >= generation && is_etcd_intact) return std::nullopt;
  if (silent_racks.size() < 2) return std::max(generation, etcd_generation) + kSkippedGenerationCount;
  return make_error(ErrorCode::kUnavailable,
                    "nodes of rack_count={} do not answer, and may have a later catalog; start them: {}",
                    silent_racks.size(), fmt::join(failures, "; "));
}

Result<EpochRecord> rebuild_log_record(const Catalog& catalog, const CatalogLog& log,
                                       const EpochRecord& current, std::span<const CatalogProbe> probes) {
  std::vector<NodeProbe> replicas;
  std::vector<NodeProbe> unlisted_failures;
  for (const auto& [target, summary] : probes) {
    if (!summary) {
      (log.has_replica(target.node) ? replicas : unlisted_failures)
          .push_back({target, make_error(summary.error())});
    } else if (const auto replica = std::ranges::find(summary->replicas, log.log_id, &ReplicaSummary::log_id);
               replica != summary->replicas.end()) {
      replicas.push_back({target, convert_to_status(target, *replica)});
    } else if (log.has_replica(target.node)) {
      // It has lost its disk, so it is no witness, and it cannot have a later epoch.
      const bool has_lost_disk = summary->catalog_generation == 0;
      const NodeStatus empty{.node = target.node, .log_id = log.log_id};
      replicas.push_back(
          {target, has_lost_disk ? Result<NodeStatus>(empty)
                                 : make_error({ErrorCode::kUnavailable, "it has not opened its replica"})});
    }
  }
  add_unlisted_failures(catalog, unlisted_failures, replicas);
  // Another log_id is that of a deleted log with the same name.
  RWAL_ASSIGN_OR_RETURN(
      EpochRecord record,
      rebuild_epoch_record(current.log_id == log.log_id ? current : EpochRecord{}, replicas));
  record.initial_format_version = std::max(record.initial_format_version, kClusterFormatVersion);
  return record;
}

}  // namespace rwal
