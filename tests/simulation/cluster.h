#pragma once

#include <deque>

#include "simulation/consumer_client.h"
#include "simulation/node_host.h"
#include "simulation/operator_client.h"
#include "simulation/time_client.h"
#include "simulation/writer_client.h"

namespace rwal::simulation {

/// The clients of one catalog log.
struct LogClients {
  LogClients(World& world, SimulatedLog& simulated_log)
      : log(simulated_log),
        writer(world, "writer-" + log.entry.log_name, world.random.draw_bool(0.4) ? "engine" : "", &log),
        consumer(world, "consumer-" + log.entry.log_name, &log) {}

  void set_enabled(bool is_enabled) {
    writer.set_enabled(is_enabled);
    consumer.set_enabled(is_enabled);
  }

  SimulatedLog& log;
  WriterClient writer;
  ConsumerClient consumer;
};

/// The nodes and the clients of one simulation, all started.
struct Cluster {
  explicit Cluster(World& simulated_world);

  void add_clients(SimulatedLog& log) { catalog_clients.emplace_back(world, log); }
  NodeHost& get_host(std::string_view node);
  /// Runs the simulation until `is_done` returns true. At the timeout, throws a violation that starts with
  /// `failure` and lists the status of each node.
  void wait_until(std::string_view failure, const std::function<bool()>& is_done, Duration timeout = 30s);

  World& world;
  std::deque<NodeHost> hosts;  ///< By host index.
  std::deque<WriterClient> writers;
  ConsumerClient consumer{world};
  OperatorClient operator_client{world};
  TimeClient time_client{world};
  std::deque<LogClients> catalog_clients;
};

}  // namespace rwal::simulation
