#pragma once

#include <gmock/gmock.h>

#include "config/config.h"
#include "placement/catalog_changes.h"
#include "support/error_code.h"

namespace rwal {

/// Deals the nodes n1, n2... among the racks r0, r1... in turn.
inline Catalog create_test_catalog(size_t node_count, size_t rack_count) {
  Catalog catalog{.generation = 1};
  for (size_t index = 0; index < node_count; ++index) {
    catalog.nodes[fmt::format("n{}", index + 1)] = {fmt::format("r{}", index % rack_count),
                                                    fmt::format("host:{}", index + 1)};
  }
  return catalog;
}

inline std::vector<CatalogLog> create_test_logs(size_t log_count, const std::string& primary_rack = "") {
  std::vector<CatalogLog> logs;
  for (size_t number = 1; number <= log_count; ++number)
    logs.push_back({fmt::format("log-{}", number), LogId{number}, {kMinLogBudget, primary_rack}});
  return logs;
}

inline size_t count_log_racks(const Catalog& catalog, const CatalogLog& log) {
  std::set<std::string> racks;
  for (const std::string& node : log.replicas) racks.insert(catalog.nodes.at(node).rack);
  return racks.size();
}

}  // namespace rwal
