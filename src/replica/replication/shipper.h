#pragma once

#include "replica/replication/stream_set.h"

namespace rwal {

/// Ships the log of the epoch that this node leads: to the standby from the epoch's start, and to the
/// spares from its activation. It exists only while the node's fence equals that epoch.
class Shipper {
 public:
  Shipper(StreamSet streams, const LocalLog& log, const PeerTable& peers, ActiveEpoch epoch)
      : log_(log),
        epoch_number_(epoch.epoch),
        streams_(std::move(streams)),
        peers_(peers),
        epoch_(std::move(epoch)) {}

  /// Ends broken streams and starts missing ones. `feeds` applies unless commits wait for a spare.
  void update_streams(bool includes_spares, const SpareFeeds& feeds);
  /// The standby comes first. It echoes `barrier`, which never decreases.
  void send_batches(uint64_t barrier);
  void preload_state(Preloader& preloader) const {
    Preloader::load_prefix(*this, needs_standby_);
    streams_.preload_state(preloader);
  }

  /// The commit rule: returns the last batch that is durable on this node and on the standby.
  [[nodiscard]] BatchIndex get_replicated_index() const;
  /// Returns the highest barrier that the standby echoed. No later epoch was active when it was sent.
  [[nodiscard]] uint64_t get_echoed_barrier() const;
  [[nodiscard]] bool has_standby_stream() const;
  /// Like `has_standby_stream`, but with the peer's state at the last `update_streams`, which follows each
  /// change of it within the group of events.
  [[nodiscard]] bool can_replicate() const { return is_standby_connected_ && find_standby_ack() != nullptr; }
  /// Returns null until the standby has acknowledged on its current stream.
  [[nodiscard]] const StreamAck* find_standby_ack() const;

  [[nodiscard]] const ActiveEpoch& get_epoch() const { return epoch_; }
  [[nodiscard]] const std::map<std::string, OutboundStream>& get_streams() const {
    return streams_.get_streams();
  }
  [[nodiscard]] std::span<OutboundStream* const> list_streams() const { return streams_.list_streams(); }
  [[nodiscard]] Epoch get_epoch_number() const { return epoch_number_; }
  [[nodiscard]] StreamSet& get_stream_set() { return streams_; }
  [[nodiscard]] const StreamSet& get_stream_set() const { return streams_; }

 private:
  [[nodiscard]] const OutboundStream* find_standby_stream() const;

  const LocalLog& log_;
  const Epoch epoch_number_;
  bool is_standby_connected_ = false;
  bool needs_standby_ = false;
  StreamSet streams_;
  const PeerTable& peers_;
  const ActiveEpoch epoch_;
};

}  // namespace rwal
