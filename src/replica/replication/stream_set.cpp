#include "replica/replication/stream_set.h"

#include <algorithm>

#include "replica/failover/slowness.h"

namespace rwal {
namespace {

/// Networks assign a connection to a path or a queue by a hash, so two connections often share one.
constexpr size_t kParallelConnectionCount = 3;

}  // namespace

void StreamSet::update_streams(Epoch epoch, const std::function<StreamTarget(const Peer&)>& select_target) {
  const Duration elapsed = now_ - std::exchange(update_time_, now_);
  const Duration pause = options_.compute_pause(elapsed);
  std::erase_if(streams_, [&](const auto& entry) {
    const auto peer = peers_.get_peers().find(entry.first);
    return peer == peers_.get_peers().end() ||
           select_target(peer->second).connection != entry.second.get_connection();
  });
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (const auto stream = streams_.find(node); stream != streams_.end()) {
      if (stream->second.needs_connections()) {
        stream->second.add_connections(peers_.open_parallel_connections(node, stream->second.get_connection(),
                                                                        kParallelConnectionCount));
      }
      if (stream->second.has_delivered_batch()) timeout_counts_.erase(node);
      const auto timeouts = timeout_counts_.find(node);
      stream->second.extend_timeout(std::max(pause, compute_stream_allowance(peer, elapsed)));
      if (!stream->second.check_timeout(timeouts != timeout_counts_.end() ? timeouts->second : 0)) continue;
      // A stream that never started was not slow, but broken.
      if (stream->second.get_ack() && !stream->second.has_delivered_batch()) ++timeout_counts_[node];
      observer_.log(Severity::kWarning, "node={} does not answer on its stream; reconnecting", node);
      peers_.close_stream_connection(node);
      streams_.erase(stream);
    } else if (StreamTarget target = select_target(peer); target.connection != 0 && peer.is_connected &&
                                                          peer.state.fence_epoch <= epoch &&
                                                          peer.state.role != Role::kStopped) {
      if (!peer.state.is_synchronized) target.lagging_node = node;
      streams_.try_emplace(node, options_, now_, network_, observer_, retention_, last_stream_id_, log_,
                           loader_, target);
    }
  }
  update_list();
}

void StreamSet::update_list() {
  list_.clear();
  for (auto& [node, stream] : streams_) list_.push_back(&stream);
}

void StreamSet::preload_state(Preloader& preloader) const {
  Preloader::load_objects(list_);
  preloader.defer_step([this](Preloader& /*next*/) {
    for (const OutboundStream* stream : list_) stream->preload_state();
  });
}

template <typename Reply>
void StreamSet::dispatch_reply(ConnectionId connection, const Reply& reply,
                               Result<void> (OutboundStream::*handle)(const Reply&)) {
  const auto found = std::ranges::find_if(list_, [&](const OutboundStream* candidate) {
    return candidate->get_connection() == connection && candidate->get_id() == reply.stream_id;
  });
  if (found == list_.end()) return;
  if (const auto result = ((*found)->*handle)(reply); !result) {
    const auto entry = std::next(streams_.begin(), found - list_.begin());
    observer_.log(Severity::kError, "closing the stream to node={}: {}", entry->first,
                  result.error().message);
    network_.close(connection);
    peers_.handle_disconnect(connection);
    streams_.erase(entry);
    update_list();
  }
}

void StreamSet::handle_started(ConnectionId connection, const StreamStarted& started) {
  for (auto& [node, stream] : streams_) {
    const auto peer = peers_.get_peers().find(node);
    if (stream.get_id() == started.stream_id && peer != peers_.get_peers().end() &&
        std::ranges::count(peer->second.parallel_connections, connection) > 0)
      return stream.handle_joined(connection);
  }
  dispatch_reply(connection, started, &OutboundStream::handle_started);
}

void StreamSet::handle_ack(ConnectionId connection, const StreamAck& ack) {
  dispatch_reply(connection, ack, &OutboundStream::handle_ack);
}

void StreamSet::report_delays(LinkMonitor& links) {
  for (auto& [node, stream] : streams_) links.record_stream_delay(node, stream.take_max_delay());
}

}  // namespace rwal
