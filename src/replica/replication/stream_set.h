#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <string>

#include "replica/failover/link_monitor.h"
#include "replica/replication/outbound_stream.h"

namespace rwal {

/// The streams that this node sends in one epoch, by follower. Starts them, and replaces broken ones.
class StreamSet {
 public:
  StreamSet(const ReplicaOptions& options, const TimePoint& now, Network& network, ReplicaObserver& observer,
            const Retention& retention, uint64_t& last_stream_id, const LocalLog& log, BatchLoader& loader,
            PeerTable& peers)
      : options_(options),
        now_(now),
        network_(network),
        observer_(observer),
        retention_(retention),
        last_stream_id_(last_stream_id),
        log_(log),
        loader_(loader),
        peers_(peers) {}

  /// Gives each peer the stream that `select_target` describes, or none if its `connection` is zero.
  void update_streams(Epoch epoch, const std::function<StreamTarget(const Peer&)>& select_target);
  void handle_started(ConnectionId connection, const StreamStarted& started);
  void handle_ack(ConnectionId connection, const StreamAck& ack);
  void report_delays(LinkMonitor& links);

  void preload_state(Preloader& preloader) const;
  /// Loads the whole streams, for `update_streams`.
  void preload_streams() const {
    for (const OutboundStream* stream : list_) Preloader::load_objects(*stream);
  }

  /// Returns the values of `get_streams`, in the same order, without a walk through the map.
  [[nodiscard]] std::span<OutboundStream* const> list_streams() const { return {list_.data(), list_.size()}; }
  [[nodiscard]] bool needs_advance() const {
    return std::ranges::any_of(list_, &OutboundStream::needs_advance);
  }
  [[nodiscard]] bool has_stream(ConnectionId connection) const {
    return std::ranges::count(list_, connection, &OutboundStream::get_connection) > 0;
  }
  [[nodiscard]] std::map<std::string, OutboundStream>& get_streams() { return streams_; }
  [[nodiscard]] const std::map<std::string, OutboundStream>& get_streams() const { return streams_; }

 private:
  template <typename Reply>
  void dispatch_reply(ConnectionId connection, const Reply& reply,
                      Result<void> (OutboundStream::*handle)(const Reply&));

  void update_list();

  boost::container::small_vector<OutboundStream*, 2> list_;
  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  ReplicaObserver& observer_;
  const Retention& retention_;
  uint64_t& last_stream_id_;
  const LocalLog& log_;
  BatchLoader& loader_;
  PeerTable& peers_;
  std::map<std::string, OutboundStream> streams_;
  /// By node, since it last received a batch. Omits zeros.
  std::map<std::string, unsigned> timeout_counts_;
  TimePoint update_time_;
};

}  // namespace rwal
