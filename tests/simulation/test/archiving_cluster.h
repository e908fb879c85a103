#pragma once

#include <gtest/gtest.h>

#include "archive/format/archive_marker.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {

/// A cluster with an archive under a steady load of about 50 kB/s. Each commit occupies a block of the log.
class ArchivingCluster {
 protected:
  /// The primary replaces a node after three intervals without progress.
  static constexpr Duration kArchiveInterval = 100ms;

  ArchivingCluster(uint64_t seed, uint32_t format_version, uint64_t log_budget = 32 * kMiB,
                   uint64_t object_bytes = 64 * kKiB)
      : world_(
            seed,
            [this, print_line = HealthyCluster::create_trace_sink()](std::string_view line) {
              if (print_line) print_line(line);
              replacement_count_ += line.find("archived nothing") != std::string_view::npos ? 1 : 0;
            },
            create_scenario(log_budget, object_bytes)) {
    const LogId log_id = world_.scenario.node_options.log_id;
    world_.etcd.overwrite_record({.log_id = log_id, .initial_format_version = format_version});
    EXPECT_TRUE(write_archive_marker(store_, {log_id}));
    observe_swaps(world_);
    world_.scheduler.run_for(3s);
  }

  static Scenario create_scenario(uint64_t log_budget, uint64_t object_bytes) {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, log_budget);
    scenario.has_archive = true;
    scenario.node_options.archive_object_bytes = object_bytes;
    scenario.node_options.archive_interval = kArchiveInterval;
    return scenario;
  }

  NodeStatus get_status() { return cluster_.hosts.front().get_status(); }

  uint64_t measure_required_bandwidth() {
    const uint64_t initial_bytes = store_.get_transferred_bytes();
    world_.scheduler.run_for(4s);
    return (store_.get_transferred_bytes() - initial_bytes) / 4;
  }

  /// Returns true if the archive gets within 2 s of the log before `timeout`.
  bool wait_for_catch_up(Duration timeout) {
    for (const TimePoint deadline = world_.get_time() + timeout; world_.get_time() < deadline;) {
      const Lsn commit_lsn = get_status().commit_lsn;
      world_.scheduler.run_for(2s);
      if (get_status().archive.head.position.lsn >= commit_lsn) return true;
    }
    return false;
  }

  size_t replacement_count_ = 0;
  World world_;
  Cluster cluster_{world_};
  SteadyWriter writer_{world_, 10ms, 500};
  SimulatedObjectStore& store_ = world_.object_store;
};

}  // namespace rwal::simulation
