#include "simulation/catalog_logs.h"

#include <fmt/ranges.h>

#include "archive/format/archive_marker.h"

namespace rwal::simulation {

SimulatedLog& create_catalog_log(World& world, std::vector<std::string> replicas, uint64_t log_budget) {
  auto catalog = std::make_shared<Catalog>(*world.catalog);
  catalog->cluster_name = "simulated";
  ++catalog->generation;
  for (const auto& [node, rack] : world.scenario.racks)
    catalog->nodes.try_emplace(node, CatalogNode{rack, node});
  const uint64_t number = world.logs.size();
  const std::string log_name = fmt::format("log{}", number);
  const LogId log_id{world.scenario.node_options.log_id.value + number};
  catalog->logs[log_name] = {log_name, log_id, {log_budget}, std::move(replicas)};
  SimulatedLog& log = world.logs.emplace_back(world.scenario, catalog->logs[log_name],
                                              format_record_name(catalog->cluster_name, log_name));
  world.etcd.store_record(log.record_name, {.log_id = log_id, .initial_format_version = kMaxFormatVersion});
  world.etcd.add_observer(log.record_name, [&world, &log](size_t /*host_index*/, const EpochRecord& previous,
                                                          const EpochRecord& current) {
    log.checker.record_swap(previous, current);
    if (previous.active && previous.active != current.active) world.count_event("catalog_log.epoch_changed");
  });
  // The store may have a fault.
  world.object_store.get_objects()[format_marker_key(log_id)] =
      encode_archive_marker({.log_id = log_id, .log_name = log_name});
  world.catalog = std::move(catalog);
  return log;
}

Result<void> change_catalog(World& world, const CatalogChange& change) {
  auto catalog = std::make_shared<Catalog>(*world.catalog);
  RWAL_RETURN_IF_ERROR(change(*catalog));
  if (*catalog == *world.catalog) return {};
  ++catalog->generation;
  for (SimulatedLog& log : world.logs) {
    log.is_deleted = log.is_catalog_log() && !catalog->logs.contains(log.entry.log_name);
    if (!log.is_catalog_log() || log.is_deleted || log.entry == catalog->logs.at(log.entry.log_name))
      continue;
    log.entry = catalog->logs.at(log.entry.log_name);
    world.trace("the catalog places {} on {}", log.entry.log_name, fmt::join(log.entry.replicas, ","));
  }
  world.catalog = std::move(catalog);
  return {};
}

std::vector<std::string> draw_replicas(World& world) {
  const std::map<std::string, std::string>& racks = world.scenario.racks;
  std::vector<std::string> replicas;
  while (replicas.size() < std::min<size_t>(racks.size(), 3)) {
    const auto& [node, rack] =
        *std::next(racks.begin(), static_cast<ptrdiff_t>(world.random.draw_index(racks.size())));
    if (std::ranges::count(replicas, node) == 0 && (replicas.size() != 1 || racks.at(replicas[0]) != rack))
      replicas.push_back(node);
  }
  return replicas;
}

}  // namespace rwal::simulation
