#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/network.h"

// What the heartbeats of nodes and the periodic heartbeats of the initial log have in common.

namespace rwal {

/// A path that drops large packets carries no batches, so it must not carry heartbeats either.
class HeartbeatPadding {
 public:
  /// Returns the padding of the next heartbeat on `connection`.
  size_t select_size(Network& network, ConnectionId connection, TimePoint now) {
    if (std::exchange(connection_, connection) == connection && now - padding_time_ < kInterval) return 0;
    padding_time_ = now;
    max_segment_bytes_ =
        std::max<size_t>(max_segment_bytes_, network.get_segment_counts(connection).max_segment_bytes);
    return std::clamp(max_segment_bytes_, kMinBytes, kMaxBytes);
  }

 private:
  static constexpr size_t kMinBytes = 1500;
  static constexpr size_t kMaxBytes = 9000;
  static constexpr Duration kInterval = std::chrono::seconds(2);

  ConnectionId connection_ = 0;
  TimePoint padding_time_;
  /// The largest of all connections so far, because a connection that is still opening reports a small one.
  size_t max_segment_bytes_ = 0;
};

/// Returns the peer's monotonic clock minus this node's. The `LinkHealth::heartbeat_transit` of each
/// direction bounds it from one side. `previous_offset` is kept while it is within these bounds, so that a
/// delayed heartbeat does not change it.
inline Duration estimate_monotonic_offset(std::optional<Duration> previous_offset, Duration inbound_transit,
                                          std::optional<Duration> outbound_transit) {
  if (!previous_offset) return -inbound_transit;
  return std::max(-inbound_transit, std::min(*previous_offset, outbound_transit.value_or(Duration::max())));
}

}  // namespace rwal
