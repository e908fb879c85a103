#include "replica/service/topology_broadcaster.h"

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

constexpr uint64_t kMaxShortListBytes = 2 * kKiB;
constexpr uint64_t kMaxConsumerListBytesPerTick = kMiB;
constexpr uint64_t kConsumerNameOverheadBytes = 16;

bool allows_omitted_list(const WatchTopology& watch) {
  return watch.retains_consumer_list || watch.ignores_consumer_list;
}

}  // namespace

void TopologyBroadcaster::add_watcher(ConnectionId connection, const WatchTopology& watch, TimePoint now) {
  bool needs_list = !allows_omitted_list(watch);
  if (watchers_.emplace(connection, watch).second && watch.retains_consumer_list &&
      sent_topology_.omits_consumer_list) {
    first_answer_bytes_ += list_bytes_;
    needs_list = first_answer_bytes_ <= kMaxConsumerListBytesPerTick;
    outdated_watchers_.insert(connection);
  }
  if (needs_list) outdated_watchers_.erase(connection);
  Topology topology = needs_list ? create_whole_topology() : sent_topology_;
  topology.send_time = now.time_since_epoch();
  network_.send(connection, std::move(topology));
}

void TopologyBroadcaster::remove_watcher(ConnectionId connection) {
  watchers_.erase(connection);
  outdated_watchers_.erase(connection);
}

void TopologyBroadcaster::publish_topology(Topology topology) {
  if (topology.lagging_consumers != lagging_consumers_) {
    lagging_consumers_ = topology.lagging_consumers;
    is_list_changed_ = true;
    list_bytes_ = 0;
    for (const std::string& name : lagging_consumers_)
      list_bytes_ += name.size() + kConsumerNameOverheadBytes;
  }
  topology.omits_consumer_list = list_bytes_ > kMaxShortListBytes;
  if (topology.omits_consumer_list) topology.lagging_consumers.clear();
  if (topology == sent_topology_) return;
  sent_topology_ = std::move(topology);
  const Message message = sent_topology_;
  const Message whole_message = create_whole_topology();
  for (const auto& [connection, watch] : watchers_)
    network_.send(connection, allows_omitted_list(watch) ? message : whole_message);
}

void TopologyBroadcaster::handle_tick() {
  if (!sent_topology_.omits_consumer_list) {
    outdated_watchers_.clear();
  } else if (std::exchange(is_list_changed_, false)) {
    for (const auto& [connection, watch] : watchers_) {
      if (!watch.ignores_consumer_list) outdated_watchers_.insert(connection);
    }
  }
  first_answer_bytes_ = 0;
  if (outdated_watchers_.empty()) return;
  const Message message = create_whole_topology();
  for (uint64_t count =
           std::min<uint64_t>(outdated_watchers_.size(), kMaxConsumerListBytesPerTick / list_bytes_);
       count > 0; --count) {
    auto watcher = outdated_watchers_.upper_bound(last_served_watcher_);
    if (watcher == outdated_watchers_.end()) watcher = outdated_watchers_.begin();
    last_served_watcher_ = *watcher;
    if (!network_.has_output_space(*watcher)) continue;
    network_.send(*watcher, message);
    outdated_watchers_.erase(watcher);
  }
}

Topology TopologyBroadcaster::create_whole_topology() const {
  Topology topology = sent_topology_;
  topology.lagging_consumers = lagging_consumers_;
  topology.omits_consumer_list = false;
  return topology;
}

}  // namespace rwal
