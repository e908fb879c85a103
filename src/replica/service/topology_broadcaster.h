#pragma once

#include <map>
#include <set>

#include "protocol/network.h"

namespace rwal {

/// Sends the topology to its watchers. The list of lagging consumers can have 256 KiB, so a long one is sent
/// only when it has changed, and at a limited rate. Clients of release 0.3 get it in each message.
class TopologyBroadcaster {
 public:
  explicit TopologyBroadcaster(Network& network) : network_(network) {}

  void add_watcher(ConnectionId connection, const WatchTopology& watch, TimePoint now);
  void remove_watcher(ConnectionId connection);
  void publish_topology(Topology topology);
  void handle_tick();

 private:
  [[nodiscard]] Topology create_whole_topology() const;

  Network& network_;
  Topology sent_topology_;  ///< Without a long list.
  std::vector<std::string> lagging_consumers_;
  uint64_t list_bytes_ = 0;          ///< The size of `lagging_consumers_`.
  uint64_t first_answer_bytes_ = 0;  ///< Of the lists that new watchers have requested since the last tick.
  bool is_list_changed_ = false;     ///< Since the last tick.
  std::map<ConnectionId, WatchTopology> watchers_;
  std::set<ConnectionId> outdated_watchers_;  ///< They lack the current long list.
  ConnectionId last_served_watcher_ = 0;
};

}  // namespace rwal
