#include "simulation/cluster.h"

#include <algorithm>

#include "simulation/describe.h"

namespace rwal::simulation {
namespace {

std::deque<NodeHost> create_hosts(World& world) {
  std::deque<NodeHost> hosts;
  for (const auto& [node, rack] : world.scenario.racks) hosts.emplace_back(world, node);
  return hosts;
}

}  // namespace

Cluster::Cluster(World& simulated_world) : world(simulated_world), hosts(create_hosts(world)) {
  for (size_t index = 0; index < world.scenario.writer_count; ++index) {
    writers.emplace_back(world, fmt::format("writer{}", index + 1),
                         world.random.draw_bool(0.4) ? "engine" : "");
  }
}

NodeHost& Cluster::get_host(std::string_view node) {
  return *std::find_if(hosts.begin(), hosts.end(),
                       [&](const NodeHost& host) { return host.get_node() == node; });
}

void Cluster::wait_until(std::string_view failure, const std::function<bool()>& is_done, Duration timeout) {
  for (const TimePoint deadline = world.get_time() + timeout; world.get_time() < deadline;) {
    if (is_done()) return;
    world.scheduler.run_for(50ms);
  }
  std::string message(failure);
  for (const SimulatedLog& log : world.logs) {
    for (const NodeHost& host : hosts) {
      if (log.has_replica(host.get_node()))
        message += fmt::format("\n  {}{}", log.entry.log_name, describe(host.get_status(log)));
    }
  }
  throw Violation(message);
}

}  // namespace rwal::simulation
