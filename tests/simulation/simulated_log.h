#pragma once

#include <algorithm>

#include "placement/catalog.h"
#include "simulation/log_checker.h"
#include "simulation/scenario.h"

namespace rwal::simulation {

/// One log of the cluster, with its checkers.
struct SimulatedLog {
  SimulatedLog(const Scenario& scenario, CatalogLog catalog_entry, std::string etcd_name)
      : entry(std::move(catalog_entry)),
        record_name(std::move(etcd_name)),
        checker(scenario.racks, scenario.has_archive, history) {}

  /// The initial log has no `replicas`.
  [[nodiscard]] bool is_catalog_log() const { return !entry.replicas.empty(); }
  [[nodiscard]] bool has_replica(const std::string& node) const {
    return !is_catalog_log() || (!is_deleted && std::ranges::count(entry.replicas, node) > 0);
  }

  CatalogLog entry;
  std::string record_name;
  HistoryChecker history;
  LogChecker checker;
  bool is_deleted = false;            ///< `entry` is its last one.
  uint64_t message_count = 0;         ///< Sent by its replicas.
  uint64_t disk_operation_count = 0;  ///< Of all replicas of a catalog log.
};

}  // namespace rwal::simulation
