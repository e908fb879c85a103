#include "replica/replication/shipper.h"

#include <algorithm>

namespace rwal {

void Shipper::update_streams(bool includes_spares, const SpareFeeds& feeds) {
  streams_.update_streams(epoch_.epoch, [&](const Peer& peer) {
    if (const Member* standby = epoch_.find_member(peer.member.node))
      return StreamTarget{peer.stream_connection, standby->incarnation};
    return StreamTarget{includes_spares ? peer.spare_stream_connection : 0};
  });
  is_standby_connected_ = peers_.find_connected_peer(epoch_.get_standby().node) != nullptr;
  needs_standby_ =
      !has_standby_stream() || peers_.get_peers().at(epoch_.get_standby().node).state.disk.is_stalled;
  for (auto& [node, stream] : streams_.get_streams()) {
    const auto feed = feeds.find(node);
    stream.set_feed(feed == feeds.end() || needs_standby_ ? SpareFeed::kDirect : feed->second);
  }
}

void Shipper::send_batches(uint64_t barrier) {
  const bool is_epoch_starting = log_.get_committed_end().epoch < epoch_number_;
  for (const bool is_standby : {true, false}) {
    const bool needs_standby = needs_standby_ || (is_standby && is_epoch_starting);
    for (OutboundStream* stream : list_streams()) {
      if (stream->is_standby() == is_standby) stream->send_batches(barrier, needs_standby);
    }
  }
}

BatchIndex Shipper::get_replicated_index() const {
  const OutboundStream* stream = find_standby_stream();
  return stream != nullptr ? std::min(log_.get_durable_end().batch_index, stream->get_acknowledged_index())
                           : BatchIndex{};
}

uint64_t Shipper::get_echoed_barrier() const {
  const StreamAck* ack = find_standby_ack();
  return ack != nullptr ? ack->barrier : 0;
}

bool Shipper::has_standby_stream() const {
  return find_standby_ack() != nullptr && peers_.find_connected_peer(epoch_.get_standby().node) != nullptr;
}

const StreamAck* Shipper::find_standby_ack() const {
  const OutboundStream* stream = find_standby_stream();
  return stream != nullptr ? &*stream->get_ack() : nullptr;
}

const OutboundStream* Shipper::find_standby_stream() const {
  // Only the stream to the epoch's one standby has its incarnation as a target.
  for (const OutboundStream* stream : list_streams()) {
    if (stream->is_standby() && stream->has_ack()) return stream;
  }
  return nullptr;
}

}  // namespace rwal
