#pragma once

#include <functional>

#include "placement/replica_placer.h"

// The changes that operators request. Each is idempotent, because it is applied again after a failed
// compare-and-swap. After an error, the caller discards the catalog.

namespace rwal {

/// Returns the sorted names of the logs that only one of the catalogs has, or whose entries differ.
std::vector<std::string> list_changed_logs(const Catalog& before, const Catalog& after);

inline constexpr size_t kMaxLogCount = 100'000;

using CatalogChange = std::function<Result<void>(Catalog&)>;

/// Places each of `logs` that the catalog lacks, and ignores their `replicas`.
/// Errors, besides those of `ReplicaPlacer::place_log`:
///   kInvalidArgument  A name or a setting is invalid, or `logs` has a name twice.
///   kAlreadyExists    The catalog has a name with other settings.
Result<void> add_logs(Catalog& catalog, const std::vector<CatalogLog>& logs, const PlacementLimits& limits);

/// Changes the settings that are given. An empty `primary_rack` removes the preference.
Result<void> set_log_settings(Catalog& catalog, const std::string& log_name,
                              std::optional<uint64_t> log_budget,
                              const std::optional<std::string>& primary_rack);

/// Stops the replica on `node`, or all replicas if that is empty. A start applies to all replicas.
Result<void> set_log_stopped(Catalog& catalog, const std::string& log_name, const std::string& node,
                             bool is_stopped);
/// Fails with kUnavailable if `log_id` is the running log of that name.
Result<void> seal_stopped_log(Catalog& catalog, const std::string& log_name, LogId log_id);
/// Replaces a current or a superseded log by its tombstone. A current one includes those that it has
/// superseded. Succeeds if the catalog does not have `log_id`.
Result<void> delete_log(Catalog& catalog, const std::string& log_name, LogId log_id);
/// Records that `node` has no data of `log_ids`, and drops each tombstone that no node needs any more.
void acknowledge_tombstones(Catalog& catalog, const std::string& node, const std::vector<LogId>& log_ids);

/// Adds a node, or changes its address or rack. An existing node keeps its rack if `rack` is empty.
Result<void> add_node(Catalog& catalog, const std::string& name, const std::string& rack,
                      const std::string& address);
/// Fails with kNoSpace if a drain could not move each replica of the node. Only `load` has their bytes.
Result<void> set_node_state(Catalog& catalog, const std::string& name, NodeState state,
                            const PlacementLimits& limits, const ClusterLoad& load = {});
/// Fails with kInvalidArgument while the node has a replica, or, without `abandons_superseded`, one of a
/// superseded log.
Result<void> remove_node(Catalog& catalog, const std::string& name, bool abandons_superseded = false);

}  // namespace rwal
