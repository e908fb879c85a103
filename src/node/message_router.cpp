#include "node/message_router.h"

#include "node/log/names.h"
#include "node/service/client_listing.h"

namespace rwal {
namespace {

constexpr Duration kRejectionLogInterval = std::chrono::seconds(10);

Result<void> reject_message(const Message& message) {
  return make_error(ErrorCode::kProtocolViolation, "message_type={} is not valid on this connection",
                    message.index());
}

}  // namespace

Result<void> MessageRouter::route_message(ConnectionId connection, Message message) {
  if (ClientConnection* client = clients_.find_connection(connection))
    return route_client_message(connection, *client, std::move(message));
  if (holds_any_of<StreamAck, StreamStarted, Fenced, FetchedBatches, ConnectionRejected>(message)) {
    route_reply(connection, std::move(message));
    return {};
  }
  if (const auto* hello = std::get_if<PeerHello>(&message)) {
    RWAL_RETURN_IF_ERROR(access_.check_deny_list(hello->origin));
    return peers_.handle_hello(connection, *hello);
  }
  if (const PeerHello* sender = peers_.find_hello(connection))
    return route_peer_message(connection, *sender, std::move(message));
  if (auto* hello = std::get_if<ClientHello>(&message)) return add_client(connection, std::move(*hello));
  return reject_message(message);
}

void MessageRouter::close_connection(const ConnectionClosure& closure) {
  // The connections to a peer use the same certificate as those from it.
  if (const PeerHello* hello = peers_.find_hello(closure.connection);
      hello != nullptr && !access_.check_deny_list(hello->origin)) {
    peers_.close_outbound_connections(hello->sender.node);
  }
  network_.send(closure.connection, ConnectionRejected{closure.reason});
  network_.close(closure.connection);
  handle_disconnect(closure.connection);
}

bool MessageRouter::handle_disconnect(ConnectionId connection) {
  if (PrimaryServices* services = primary_.find_services()) services->handle_disconnect(connection);
  clients_.remove_connection(connection);
  readers_.handle_disconnect(connection);
  publisher_.remove_watcher(connection);
  return peers_.handle_disconnect(connection);
}

Result<void> MessageRouter::add_client(ConnectionId connection, ClientHello hello) {
  // Not kLogMismatch, which is final: another node may serve the client's log.
  if (!hello.log_name.empty() && hello.log_name != options_.log_name) {
    return make_error(ErrorCode::kUnavailable, "the client has log_name={:?}, but node={} has log_name={}",
                      hello.log_name, options_.node, options_.log_name);
  }
  RWAL_RETURN_IF_ERROR(access_.authorize_client(hello.sender));
  RWAL_ASSIGN_OR_RETURN(const auto eviction, clients_.add_connection(connection, std::move(hello)));
  if (eviction) close_connection(*eviction);
  return {};
}

Result<void> MessageRouter::route_client_message(ConnectionId connection, ClientConnection& client,
                                                 Message message) {
  if (client.hello.is_operator && holds_any_of<OpenWriter, Subscribe>(message))
    return make_error(ErrorCode::kInvalidArgument,
                      "a client with is_operator=true cannot open a writer or a reader");
  PrimaryServices* services = primary_.find_services();
  if (auto* commits = std::get_if<SubmitCommits>(&message)) {
    for (const CommitRun& run : commits->runs) {
      client.commit_rate.add_amount(now_, run.summary.commit_count);
      client.write_rate.add_amount(now_, run.commits.size());
    }
    if (services != nullptr) return services->writers.handle_commits(connection, std::move(*commits));
  } else if (const auto* open = std::get_if<OpenWriter>(&message)) {
    if (const auto result = open_writer(connection, *open); !result)
      network_.send(connection, WriterEnded{result.error(), open->open_token});
  } else if (const auto* release = std::get_if<ReleaseWriter>(&message)) {
    if (services != nullptr) services->writers.handle_release(connection, *release);
  } else if (holds_any_of<LeaseRequest, WatchEngine>(message)) {
    if (const auto result = route_engine_message(connection, client.hello, message); !result)
      network_.send(connection, LeaseRefused{result.error()});
  } else if (const auto* subscribe = std::get_if<Subscribe>(&message)) {
    if (const auto result = open_subscription(connection, *subscribe); !result) {
      network_.send(connection, SubscriptionEnded{result.error()});
    }
  } else if (const auto* grant = std::get_if<GrantReadCredit>(&message)) {
    readers_.handle_credit(connection, *grant);
  } else if (const auto* request = std::get_if<Request>(&message)) {
    if (const auto result = execute_request(connection, *request); !result) {
      network_.send(connection, Response{request->request_id, result.error()});
    }
  } else if (std::holds_alternative<WatchTopology>(message)) {
    publisher_.add_watcher(connection);

  } else {
    return reject_message(message);
  }
  return {};
}

Result<void> MessageRouter::route_peer_message(ConnectionId connection, const PeerHello& sender,
                                               Message message) {
  if (const auto* batches = std::get_if<StreamBatches>(&message)) {
    replica_.handle_batches(connection, *batches);
  } else if (auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    RWAL_RETURN_IF_ERROR(peers_.check_incarnation(sender));
    replica_.learn_active_epoch(heartbeat->active);
    peers_.handle_heartbeat(connection, sender, std::move(*heartbeat));
  } else if (const auto* fence = std::get_if<Fence>(&message)) {
    replica_.handle_fence(connection, *fence);
  } else if (const auto* start = std::get_if<StartStream>(&message)) {
    replica_.handle_start_stream(connection, sender.sender.node, *start);
  } else if (const auto* snapshot = std::get_if<InstallSnapshot>(&message)) {
    replica_.handle_snapshot(connection, *snapshot);
  } else if (const auto* fetch = std::get_if<FetchBatches>(&message)) {
    repairer_.handle_fetch(connection, *fetch);
  } else {
    return reject_message(message);
  }
  return {};
}

void MessageRouter::route_reply(ConnectionId connection, Message message) {
  if (!peers_.is_outbound(connection)) return;
  Shipper* shipper = replica_.find_shipper();
  if (const auto* ack = std::get_if<StreamAck>(&message)) {
    if (shipper != nullptr) shipper->handle_ack(connection, *ack);
  } else if (const auto* started = std::get_if<StreamStarted>(&message)) {
    if (shipper != nullptr) shipper->handle_started(connection, *started);
  } else if (const auto* fenced = std::get_if<Fenced>(&message)) {
    epoch_change_.handle_fenced(*fenced);
  } else if (auto* fetched = std::get_if<FetchedBatches>(&message)) {
    repairer_.handle_batches(std::move(fetched->batches));
  } else if (now_ >= rejection_log_time_) {
    rejection_log_time_ = now_ + kRejectionLogInterval;
    observer_.log(Severity::kError, "a peer rejects this node: {}",
                  std::get<ConnectionRejected>(message).reason.message);
  }
}

Result<void> MessageRouter::open_writer(ConnectionId connection, const OpenWriter& open) {
  PrimaryServices* services = primary_.find_services();
  if (services == nullptr) return make_error(replica_.create_not_primary_error());
  RWAL_RETURN_IF_ERROR(check_log_id(open.log_id));
  RWAL_RETURN_IF_ERROR(services->engines.leases.check_takeover(open));
  services->writers.handle_open(connection, clients_.find_connection(connection)->hello, open);
  return {};
}

Result<void> MessageRouter::route_engine_message(ConnectionId connection, const ClientHello& client,
                                                 const Message& message) {
  PrimaryServices* services = primary_.find_services();
  if (services == nullptr) return make_error(replica_.create_not_primary_error());
  if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    RWAL_RETURN_IF_ERROR(check_log_id(request->log_id));
    return services->engines.handle_lease_request(connection, client, *request);
  }
  const auto& watch = std::get<WatchEngine>(message);
  RWAL_RETURN_IF_ERROR(check_log_id(watch.log_id));
  return services->engines.discovery.handle_watch(connection, watch);
}

Result<void> MessageRouter::open_subscription(ConnectionId connection, const Subscribe& subscribe) {
  RWAL_RETURN_IF_ERROR(replica_.check_readable());
  RWAL_RETURN_IF_ERROR(check_log_id(subscribe.log_id));
  return readers_.handle_subscribe(connection, subscribe);
}

Result<void> MessageRouter::execute_request(ConnectionId connection, const Request& request) {
  Response response{request.request_id};
  PrimaryServices* services = primary_.find_services();
  if (replica_.is_running()) RWAL_RETURN_IF_ERROR(check_log_id(request.log_id));
  if (std::holds_alternative<GetStatus>(request.body)) {
    response.body = reporter_.create_status();
  } else if (std::holds_alternative<GetHistory>(request.body)) {
    response.body = log_.get_state().history;
  } else if (std::holds_alternative<ListClients>(request.body)) {
    response.body = list_clients(clients_, readers_, services, now_);
  } else if (std::holds_alternative<GetAdminHistory>(request.body)) {
    const RequestTable& table = log_.get_state().requests;
    response.body = AdminHistory{table.expired_change_count, {table.changes.begin(), table.changes.end()}};
  } else if (std::holds_alternative<UnknownType>(request.body)) {
    return make_error(ErrorCode::kUnsupportedVersion, "the release of node={} does not know this request",
                      options_.node);
  } else if (services == nullptr) {
    return make_error(replica_.create_not_primary_error());
  } else {
    const ClientHello& client = clients_.find_connection(connection)->hello;
    if (const auto* purge = std::get_if<NodePurgeRecord>(&request.body))
      RWAL_RETURN_IF_ERROR(access_.check_purge(purge->node, client.sender));
    RequestExecutor execute;
    if (const auto* switchover = std::get_if<StartSwitchover>(&request.body))
      execute = [=, this] { return start_switchover(switchover->node, services->sequencer); };
    if (const auto* retirement = std::get_if<RetireEngine>(&request.body)) {
      execute = [=]() -> Result<ResponseBody> {
        RWAL_RETURN_IF_ERROR(
            services->engines.monitor.retire_engine(retirement->engine, services->sequencer));
        return ResponseBody{};
      };
    }
    services->requests.handle_request(connection, request, client, std::move(execute));
    return {};
  }
  network_.send(connection, std::move(response));
  return {};
}

Result<ResponseBody> MessageRouter::start_switchover(const std::string& node, Sequencer& sequencer) {
  if (!node.empty()) RWAL_RETURN_IF_ERROR(validate_name("node", node));
  RWAL_ASSIGN_OR_RETURN(const std::string target,
                        policy_.select_switchover_target(publisher_.create_view(), node));
  if (target != options_.node) {
    // The next primary must know the request, or a copy of it would start a second switchover.
    RWAL_RETURN_IF_ERROR(sequencer.append_record(SwitchoverRecord{target}, SpaceClass::kEpochStart));
    sequencer.defer_action([this, target] { policy_.start_switchover(target); });
  }
  const std::vector<NodeAddress> addresses = peers_.list_addresses();
  return *std::find_if(addresses.begin(), addresses.end(),
                       [&](const NodeAddress& entry) { return entry.node == target; });
}

Result<void> MessageRouter::check_log_id(LogId log_id) const {
  if (log_id == LogId{} || log_id == options_.log_id) return {};
  return make_error(ErrorCode::kLogMismatch, "the client has log_id={:016x}, but node={} has log_id={:016x}",
                    log_id, options_.node, options_.log_id);
}

}  // namespace rwal
