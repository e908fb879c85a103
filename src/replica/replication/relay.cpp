#include "replica/replication/relay.h"

#include <algorithm>

namespace rwal {

void Relay::update_streams(const Peer& primary) {
  needs_standby_ = !primary.is_connected;
  streams_.update_streams(epoch_, [&](const Peer& peer) {
    const bool is_listed = std::ranges::count(primary.state.relayed_spares, peer.member.node) > 0;
    return StreamTarget{.connection = is_listed ? peer.spare_stream_connection : 0, .is_relay = true};
  });
}

void Relay::send_batches() {
  for (auto& [node, stream] : streams_.get_streams()) stream.send_batches(/*barrier=*/0, needs_standby_);
}

}  // namespace rwal
