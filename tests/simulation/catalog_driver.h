#pragma once

#include <deque>

#include "node/node.h"
#include "simulation/world.h"

namespace rwal::simulation {

/// A node's access to `World::catalog`, with the latency and the faults of the simulated etcd.
class CatalogDriver final : public CatalogPort {
 public:
  CatalogDriver(World& world, Process& process, Node& node, std::string name)
      : world_(world), process_(process), node_(node), name_(std::move(name)) {}

  void submit_request(CatalogRequest request) override;

 private:
  void schedule_request();
  void start_request();
  void read_records(CatalogResult result);
  /// Stores the catalog of `result`, or supplies the stored one after a failure.
  void finish_request(CatalogResult result);

  World& world_;
  Process& process_;
  Node& node_;
  const std::string name_;
  std::deque<CatalogRequest> requests_;  ///< The first is running.
};

}  // namespace rwal::simulation
