#include "node/hello_router.h"

#include <algorithm>

#include "protocol/authorization.h"

namespace rwal {
namespace {

/// Only a sender that ignores the protocol has more messages before the node's first answer, or large ones.
constexpr size_t kMaxParkedMessageCount = 256;

std::string get_log_name(const Message& hello) {
  if (const auto* client = std::get_if<ClientHello>(&hello)) return client->log_name;
  const auto* peer = std::get_if<PeerHello>(&hello);
  return peer != nullptr ? peer->log_name : "";
}

}  // namespace

void HelloRouter::route_hello(ConnectionId connection, Message hello) {
  for (NodeService* service : services_) {
    if (service->accepts_hello(hello)) return deliver_messages(connection, *service, {&hello, 1});
  }
  if (const Result<void> result = authorize_hello(hello); !result)
    return reject_connection(connection, {&hello, 1}, result.error());
  const Result<HostedReplica*> replica = select_replica(hello);
  if (replica) return deliver_messages(connection, **replica, {&hello, 1});
  if (context_.environment.volume == nullptr)
    return reject_connection(connection, {&hello, 1}, replica.error());
  if (replica.error().code == ErrorCode::kNotFound) {
    for (NodeService* service : services_) service->handle_unknown_log();
  }
  if (parked_.empty()) expiry_time_ = context_.now + kMaxParkingTime;
  ParkedConnection& parked = parked_[connection];
  parked.expiry_time = context_.now + kMaxParkingTime;
  parked.messages.push_back(std::move(hello));
  context_.connections.assign_owner(connection, *this);
}

void HelloRouter::handle_message(ConnectionId connection, Message message) {
  std::vector<Message>& messages = parked_.at(connection).messages;
  if (messages.size() < kMaxParkedMessageCount && !holds_any_of<SubmitCommits, StreamBatches>(message))
    return messages.push_back(std::move(message));
  auto entry = parked_.extract(connection);
  entry.mapped().messages.push_back(std::move(message));
  if (const Result<HostedReplica*> replica = select_replica(entry.mapped().messages.front())) {
    deliver_messages(connection, **replica, entry.mapped().messages);
  } else {
    reject_connection(connection, entry.mapped().messages, replica.error());
  }
}

void HelloRouter::advance() {
  if (!std::exchange(is_retry_due_, false) && get_next_deadline() > context_.now) return;
  expiry_time_ = TimePoint::max();
  for (auto entry = parked_.begin(); entry != parked_.end();) {
    auto& [connection, parked] = *entry;
    if (const Result<HostedReplica*> replica = select_replica(parked.messages.front())) {
      deliver_messages(connection, **replica, parked.messages);
    } else if (parked.expiry_time <= context_.now) {
      reject_connection(connection, parked.messages, replica.error());
    } else {
      expiry_time_ = std::min(expiry_time_, parked.expiry_time);
      ++entry;
      continue;
    }
    entry = parked_.erase(entry);
  }
}

Result<void> HelloRouter::authorize_hello(const Message& hello) const {
  const auto* client = std::get_if<ClientHello>(&hello);
  if (client == nullptr) return {};
  const std::string& initial_name = context_.options.log_name;
  const std::string& log_name = client->log_name.empty() ? initial_name : client->log_name;
  RWAL_RETURN_IF_ERROR(authorize_log(client->sender, log_name, initial_name));
  // Only the initial log records the removal of a node.
  const HostedReplica& initial = *context_.replicas.find_replica(kInitialReplicaId);
  if (log_name == initial_name || !initial.is_started()) return {};
  return initial.get_replica().authorize_client(client->sender);
}

Result<HostedReplica*> HelloRouter::select_replica(const Message& hello) const {
  const std::string log_name = get_log_name(hello);
  const std::string& node = context_.options.node;
  HostedReplica* replica =
      context_.replicas.find_by_name(log_name.empty() ? context_.options.log_name : log_name);
  if (replica == nullptr)
    return make_error(ErrorCode::kNotFound, "node={} has no replica of log_name={:?}", node, log_name);
  if (const auto* peer = std::get_if<PeerHello>(&hello);
      peer != nullptr && replica->get_id() != kInitialReplicaId) {
    // Without an entry, the replica's own list of nodes applies. A member stays until it has handed its role
    // over.
    const auto log = context_.catalog->logs.find(log_name);
    const std::string& sender = peer->sender.node;
    if (log != context_.catalog->logs.end() &&
        !(replica->is_started() && replica->get_replica().is_member(sender))) {
      if (!log->second.has_replica(sender)) {
        return make_error(ErrorCode::kNotFound,
                          "the catalog of node={} has no replica of log_name={} on node={}", node, log_name,
                          sender);
      }
      if (launcher_.is_peer_pending(log->second, sender)) {
        return make_error(ErrorCode::kUnavailable,
                          "node={} has not started the move of log_name={} to node={}", node, log_name,
                          sender);
      }
    }
  }
  // A client without a log_id binds to the first replica that answers. An operator must reach each node.
  if (const auto* client = std::get_if<ClientHello>(&hello); client != nullptr && client->log_id == LogId{} &&
                                                             !client->is_operator &&
                                                             replica->get_id() != kInitialReplicaId)
    RWAL_RETURN_IF_ERROR(tracker_.check_catalog_current());
  if (!replica->is_started())
    return make_error(ErrorCode::kUnavailable, "node={} is opening its replica of log_name={}", node,
                      log_name);
  return replica;
}

void HelloRouter::deliver_messages(ConnectionId connection, ConnectionOwner& owner,
                                   std::span<Message> messages) const {
  context_.connections.assign_owner(connection, owner);
  for (Message& message : messages) {
    if (context_.connections.find_owner(connection) != &owner) return;
    owner.handle_message(connection, std::move(message));
  }
}

void HelloRouter::reject_connection(ConnectionId connection, std::span<Message> messages,
                                    const Error& reason) const {
  const bool is_unknown = reason.code == ErrorCode::kNotFound;
  // In a cluster with one log, its replica explains the difference between the two names.
  HostedReplica& initial = *context_.replicas.find_replica(kInitialReplicaId);
  if (is_unknown && context_.catalog->logs.empty() && !tracker_.is_first_read_pending() &&
      initial.is_started())
    return deliver_messages(connection, initial, messages);
  const ErrorCode code = is_unknown ? ErrorCode::kUnavailable : reason.code;
  context_.connections.get_network().send(
      connection, ConnectionRejected{{code, reason.message}, /*has_other_log_name=*/is_unknown});
  context_.connections.close_connection(connection);
}

}  // namespace rwal
