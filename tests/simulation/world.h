#pragma once

#include <cstdlib>
#include <deque>
#include <string>

#include "simulation/simulated_clocks.h"
#include "simulation/simulated_etcd.h"
#include "simulation/simulated_log.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_object_store.h"

namespace rwal::simulation {

/// RWAL_SEED_OFFSET shifts every seed, which shows whether a test depends on its own.
inline uint64_t read_seed_offset() {
  const char* text = secure_getenv("RWAL_SEED_OFFSET");
  return text != nullptr ? std::stoull(text) : 0;
}

/// Everything outside the nodes and the clients.
struct World : Context {
  World(uint64_t seed, TraceSink sink, const std::optional<Scenario>& fixed_scenario = {},
        uint64_t min_generation_count = 0)
      : Context{Random(seed + read_seed_offset()), std::move(sink)},
        scenario(fixed_scenario ? *fixed_scenario : draw_scenario(random, min_generation_count)),
        clocks(seed, scenario.racks) {
    log_checker.set_commit_observer([this](const TimeChecker::BatchTime& batch) {
      const Duration now = get_time().time_since_epoch();
      TimeChecker::Clocks readings{now + clocks.get_highest_shared_offset()};
      if (const auto offset = clocks.find_majority_offset()) readings.true_time = now + *offset;
      time_checker.record_committed_batch(batch, readings);
      if (batch.is_uncertain.value_or(false)) count_event("time.uncertain");
      if (batch.has_reset) count_event("time.reset");
    });
  }

  /// Any name that is not in the catalog selects the initial log.
  SimulatedLog* find_log(const std::string& log_name) {
    const auto log = std::ranges::find_if(
        logs, [&](const SimulatedLog& other) { return other.entry.log_name == log_name; });
    return log != logs.end() ? &*log : &initial_log;
  }

  const Scenario scenario;
  SimulatedNetwork network{*this, scenario.network_latency};
  SimulatedEtcd etcd{
      *this,
      scenario.etcd_latency,
      scenario.node_options.log_name,
      {.log_id = scenario.node_options.log_id, .initial_format_version = scenario.initial_format_version}};
  SimulatedObjectStore object_store{*this};
  bool has_archive_url = scenario.has_archive;  ///< For the nodes that start from now on.
  bool was_archive_overridden = false;
  bool were_objects_deleted = false;
  BatchIndex max_checked_index;  ///< Of the checks before recycling that have run.
  SimulatedClocks clocks;
  TimeChecker time_checker;
  std::deque<SimulatedLog> logs;  ///< The first is the initial log.
  SimulatedLog& initial_log = logs.emplace_back(scenario, CatalogLog{}, scenario.node_options.record_name);
  HistoryChecker& history = initial_log.history;
  LogChecker& log_checker = initial_log.checker;
  std::shared_ptr<const Catalog> catalog = std::make_shared<Catalog>();
  std::map<std::string, std::shared_ptr<const Catalog>> stored_catalogs;  ///< By node.
  Duration catalog_delay{};  ///< Precedes each request for the catalog, but none for a record.
};

}  // namespace rwal::simulation
