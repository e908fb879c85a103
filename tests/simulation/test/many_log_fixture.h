#pragma once

#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {

/// Six nodes in three racks. Each order of one node from each rack is the placement of a log with a writer.
class ManyLogFixture : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;

  /// The commits of consecutive writers are `writer_offset` apart.
  explicit ManyLogFixture(const Scenario& scenario = create_scenario(), Duration writer_offset = {})
      : world_(1, HealthyCluster::create_trace_sink(), scenario) {
    prepare_world(world_);
    cluster_.emplace(world_);
    const std::map<std::string, std::string>& racks = world_.scenario.racks;
    for (const auto& [first, first_rack] : racks) {
      for (const auto& [second, second_rack] : racks) {
        for (const auto& [third, third_rack] : racks) {
          if (std::set{first_rack, second_rack, third_rack}.size() == 3)
            logs_.push_back(&create_catalog_log(world_, {first, second, third}, 2 * kMiB));
        }
      }
    }
    for (SimulatedLog* log : logs_) {
      writers_.emplace_back(world_, /*interval=*/100ms, /*record_bytes=*/100, log);
      if (writer_offset > Duration{}) world_.scheduler.run_for(writer_offset);
    }
    world_.scheduler.run_for(5s);
    take_max_latency();
  }

  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(0, /*log_budget=*/8 * kMiB);
    add_nodes(scenario, kNodeCount, /*rack_count=*/3);
    scenario.volume_options = {.node_budget = 64 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    return scenario;
  }

  Duration take_max_latency() {
    Duration latency{};
    for (SteadyWriter& writer : writers_) latency = std::max(latency, writer.take_max_latency());
    return latency;
  }

  Duration measure_max_latency(Duration duration) {
    take_max_latency();
    world_.scheduler.run_for(duration);
    return take_max_latency();
  }

  size_t count_logs(const std::function<bool(const ActiveEpoch&)>& predicate) const {
    return std::ranges::count_if(logs_, [&](const SimulatedLog* log) {
      return predicate(world_.etcd.get_record(log->record_name).active.value());
    });
  }

  /// Returns the number of logs of which `host` is a member.
  size_t count_roles(const NodeHost& host) const {
    return count_logs(
        [&](const ActiveEpoch& active) { return active.find_member(host.get_node()) != nullptr; });
  }

  uint64_t get_change_count() { return world_.counters["catalog_log.epoch_changed"]; }
  NodeHost& get_first_host() { return cluster_->hosts.front(); }
  [[nodiscard]] const std::string& get_rack(const NodeHost& host) const {
    return world_.scenario.racks.at(host.get_node());
  }

  World world_;
  std::optional<Cluster> cluster_;
  std::vector<SimulatedLog*> logs_;
  std::deque<SteadyWriter> writers_;
};

}  // namespace rwal::simulation
