#pragma once

#include <set>

#include "protocol/network.h"

namespace rwal {

/// Sends the topology to its watchers. The list of lagging consumers can have 256 KiB, so answers and changes
/// carry only a prefix of a long list, and the watchers get the whole list in turn at a limited rate.
class TopologyBroadcaster {
 public:
  explicit TopologyBroadcaster(Network& network) : network_(network) {}

  void add_watcher(ConnectionId connection, TimePoint now);
  void remove_watcher(ConnectionId connection);
  void publish_topology(Topology topology);
  void handle_tick();

 private:
  Network& network_;
  Topology sent_topology_;
  std::vector<std::string> lagging_consumers_;
  bool may_update_prefix_ = false;
  std::set<ConnectionId> watchers_;
  std::set<ConnectionId> outdated_watchers_;  ///< They lack `distributed_consumers_`.
  std::vector<std::string> distributed_consumers_;
  ConnectionId last_served_watcher_ = 0;
};

}  // namespace rwal
