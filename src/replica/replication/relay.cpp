#include "replica/replication/relay.h"

#include <algorithm>

#include "replica/failover/cluster_view.h"

namespace rwal {

void Relay::update_streams(const Peer& primary) {
  needs_standby_ = !primary.is_connected;
  streams_.update_streams(epoch_, [&](const Peer& peer) {
    const bool is_listed = std::ranges::count(primary.state.relayed_spares, peer.member.node) > 0;
    // A spare that has lost only the primary stays fit for a takeover. It must have followed this epoch.
    const bool is_cut_off =
        primary.is_connected && !are_connected(primary, peer) && followers_.contains(peer.member.incarnation);
    if (is_listed) followers_.insert(peer.member.incarnation);
    return StreamTarget{.connection = is_listed || is_cut_off ? peer.spare_stream_connection : 0,
                        .is_relay = true};
  });
}

void Relay::send_batches() {
  for (OutboundStream* stream : streams_.list_streams()) stream->send_batches(/*barrier=*/0, needs_standby_);
}

}  // namespace rwal
