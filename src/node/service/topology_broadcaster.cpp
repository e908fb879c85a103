#include "node/service/topology_broadcaster.h"

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

constexpr uint64_t kMaxConsumerPrefixBytes = 2 * kKiB;
constexpr uint64_t kMaxConsumerListBytesPerTick = kMiB;
constexpr uint64_t kConsumerNameOverheadBytes = 16;

std::vector<std::string> select_consumer_prefix(const std::vector<std::string>& names) {
  uint64_t byte_count = 0;
  const auto end = std::ranges::find_if(names, [&](const std::string& name) {
    byte_count += name.size() + kConsumerNameOverheadBytes;
    return byte_count > kMaxConsumerPrefixBytes;
  });
  return {names.begin(), end};
}

}  // namespace

void TopologyBroadcaster::add_watcher(ConnectionId connection, TimePoint now) {
  if (watchers_.insert(connection).second) outdated_watchers_.insert(connection);
  Topology topology = sent_topology_;
  topology.send_time = now.time_since_epoch();
  network_.send(connection, std::move(topology));
}

void TopologyBroadcaster::remove_watcher(ConnectionId connection) {
  watchers_.erase(connection);
  outdated_watchers_.erase(connection);
}

void TopologyBroadcaster::publish_topology(Topology topology) {
  lagging_consumers_ = std::move(topology.lagging_consumers);
  topology.lagging_consumers = select_consumer_prefix(lagging_consumers_);
  topology.is_consumer_list_partial = topology.lagging_consumers.size() < lagging_consumers_.size();
  // A long list changes with each checkpoint, so its prefix is published once in each tick.
  if (!std::exchange(may_update_prefix_, false) && topology.is_consumer_list_partial &&
      sent_topology_.is_consumer_list_partial)
    topology.lagging_consumers = sent_topology_.lagging_consumers;
  if (topology == sent_topology_) return;
  if (!topology.is_consumer_list_partial) distributed_consumers_.clear();
  sent_topology_ = std::move(topology);
  const Message message = sent_topology_;
  for (const ConnectionId watcher : watchers_) network_.send(watcher, message);
}

void TopologyBroadcaster::handle_tick() {
  may_update_prefix_ = true;
  if (!sent_topology_.is_consumer_list_partial) return;
  if (distributed_consumers_ != lagging_consumers_) {
    distributed_consumers_ = lagging_consumers_;
    outdated_watchers_ = watchers_;
  }
  if (outdated_watchers_.empty()) return;
  Topology topology = sent_topology_;
  topology.lagging_consumers = lagging_consumers_;
  topology.is_consumer_list_partial = false;
  const Message message = std::move(topology);
  uint64_t list_bytes = 0;
  for (const std::string& name : lagging_consumers_) list_bytes += name.size() + kConsumerNameOverheadBytes;
  for (uint64_t count =
           std::min<uint64_t>(outdated_watchers_.size(),
                              kMaxConsumerListBytesPerTick / std::max(list_bytes, kMaxConsumerPrefixBytes));
       count > 0; --count) {
    auto watcher = outdated_watchers_.upper_bound(last_served_watcher_);
    if (watcher == outdated_watchers_.end()) watcher = outdated_watchers_.begin();
    last_served_watcher_ = *watcher;
    if (!network_.has_output_space(*watcher)) continue;
    network_.send(*watcher, message);
    outdated_watchers_.erase(watcher);
  }
}

}  // namespace rwal
