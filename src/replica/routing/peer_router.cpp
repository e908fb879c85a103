#include "replica/routing/peer_router.h"

#include "replica/routing/message_checks.h"

namespace rwal {
namespace {

constexpr Duration kRejectionLogInterval = std::chrono::seconds(10);

}  // namespace

Result<void> PeerRouter::route_message(ConnectionId connection, const PeerHello& sender, Message&& message) {
  if (auto* batches = std::get_if<StreamBatches>(&message)) {
    replicator_.handle_batches(connection, sender.sender, std::move(*batches));
  } else if (auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    RWAL_RETURN_IF_ERROR(peers_.check_incarnation(sender));
    replicator_.learn_active_epoch(heartbeat->active);
    peers_.handle_heartbeat(connection, sender, std::move(*heartbeat));
  } else if (const auto* progress = std::get_if<LogProgress>(&message)) {
    peers_.handle_progress(connection, sender, progress->log);
  } else if (const auto* fence = std::get_if<Fence>(&message)) {
    replicator_.handle_fence(connection, *fence);
  } else if (const auto* start = std::get_if<StartStream>(&message)) {
    replicator_.handle_start_stream(connection, sender.sender, *start);
  } else if (const auto* relay = std::get_if<StartRelay>(&message)) {
    replicator_.handle_start_relay(connection, sender.sender, *relay);
  } else if (const auto* snapshot = std::get_if<InstallSnapshot>(&message)) {
    replicator_.handle_snapshot(sender.sender, *snapshot);
  } else if (const auto* fetch = std::get_if<FetchBatches>(&message)) {
    repairer_.handle_fetch(connection, *fetch);
  } else {
    return reject_message(message);
  }
  return {};
}

void PeerRouter::route_reply(ConnectionId connection, Message&& message) {
  StreamSet* streams = replicator_.find_stream_set();
  if (const auto* ack = std::get_if<StreamAck>(&message)) {
    if (streams != nullptr) streams->handle_ack(connection, *ack);
  } else if (const auto* started = std::get_if<StreamStarted>(&message)) {
    if (streams != nullptr) streams->handle_started(connection, *started);
  } else if (const auto* fenced = std::get_if<Fenced>(&message)) {
    epoch_change_.handle_fenced(*fenced);
  } else if (auto* fetched = std::get_if<FetchedBatches>(&message)) {
    repairer_.handle_batches(std::move(fetched->batches));
  } else if (now_ >= rejection_log_time_) {
    rejection_log_time_ = now_ + kRejectionLogInterval;
    // The nodes of a log create and drop their replicas at slightly different times.
    const Error& reason = std::get<ConnectionRejected>(message).reason;
    observer_.log(reason.code == ErrorCode::kUnavailable ? Severity::kInfo : Severity::kError,
                  "a peer rejects this node: {}", reason.message);
  }
}

}  // namespace rwal
