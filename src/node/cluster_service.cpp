#include "node/cluster_service.h"

#include <algorithm>

#include "config/config.h"
#include "format/tagged_codec.h"
#include "placement/catalog_schema.h"
#include "protocol/authorization.h"
#include "replica/routing/message_checks.h"

namespace rwal {
namespace {

constexpr size_t kMaxPendingCallCount = 4096;
/// Operators need the list of logs also while etcd is down. After this time it shows the last known catalog.
constexpr Duration kListingReadTimeout = std::chrono::milliseconds(300);

/// Until then a node may be rolled back to release 0.4, which knows neither volumes nor channels.
Result<void> check_cluster_format(const NodeStatus& initial) {
  if (initial.format_version >= kClusterFormatVersion) return {};
  // Only the primary knows of every upgrade. After kUnavailable, a client asks another node.
  return make_error(initial.role == Role::kPrimary ? ErrorCode::kUnsupportedVersion : ErrorCode::kUnavailable,
                    "node={} has format_version={}, but a cluster with several logs needs format_version={}; "
                    "install this release on all nodes, and run `rwal upgrade`",
                    initial.node, initial.format_version, kClusterFormatVersion);
}

}  // namespace

bool ClusterService::accepts_hello(const Message& hello) const {
  const auto* client = std::get_if<ClientHello>(&hello);
  return client != nullptr && client->is_cluster_scope;
}

void ClusterService::handle_message(ConnectionId connection, Message message) {
  if (const Result<void> result = route_message(connection, std::move(message)); !result)
    reject_connection(connection, result.error());
}

Result<void> ClusterService::route_message(ConnectionId connection, Message message) {
  const auto client = clients_.find(connection);
  if (client == clients_.end()) {
    const ClientOrigin& sender = clients_[connection] = std::get<ClientHello>(message).sender;
    if (!context_.replicas.find_replica(kInitialReplicaId)->is_started())
      return make_error(ErrorCode::kUnavailable, "node={} is starting", context_.options.node);
    return wake_initial_replica().authorize_client(sender);
  }
  if (std::holds_alternative<WatchTopology>(message)) {
    Topology topology{.node = context_.options.node, .send_time = context_.now.time_since_epoch()};
    network_.send(connection, std::move(topology));
    return {};
  }
  if (const auto* renewal = std::get_if<RenewLeases>(&message)) {
    context_.replicas.get_lease_links().record_renewal(connection, renewal->link_token, context_.now);
    return {};
  }
  const auto* request = std::get_if<Request>(&message);
  if (request == nullptr) return reject_message(message);
  const Call call{connection, request->request_id, client->second};
  const auto start_request = [&](const auto& body) -> Result<void> {
    if constexpr (requires { this->start_call(call, body); }) {
      return start_call(call, body);
    } else {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "node={} does not answer request_type={} for the whole cluster",
                        context_.options.node, request->body.index());
    }
  };
  const Result<void> result =
      ++pending_call_count_ <= kMaxPendingCallCount
          ? std::visit(start_request, request->body)
          : make_error(ErrorCode::kOverloaded, "node={} has request_count={} in progress",
                       context_.options.node, kMaxPendingCallCount);
  if (!result) finish_call(call, result.error());
  return {};
}

void ClusterService::reject_connection(ConnectionId connection, const Error& reason) {
  network_.send(connection, ConnectionRejected{reason});
  network_.close(connection);
  clients_.erase(connection);
}

void ClusterService::finish_call(const Call& call, ResponseBody body) {
  --pending_call_count_;
  if (clients_.contains(call.connection))
    network_.send(call.connection, Response{call.request_id, std::move(body)});
}

void ClusterService::handle_certificate_state() {
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    const auto& [connection, sender] = *entry++;
    // Not kPermissionDenied, which is final: the next connection may have a renewed certificate.
    if (const Result<void> result = wake_initial_replica().authorize_client(sender); !result)
      reject_connection(ConnectionId{connection}, {ErrorCode::kUnavailable, result.error().message});
  }
}

void ClusterService::advance() {
  tracker_.advance();
  summarizer_.advance();
  while (!listings_.empty() && listings_.begin()->second.deadline <= context_.now)
    finish_listing(listings_.begin()->first);
}

TimePoint ClusterService::get_next_deadline() const {
  if (!summarizer_.is_idle()) return context_.now;
  return std::min(tracker_.get_next_deadline(),
                  listings_.empty() ? TimePoint::max() : listings_.begin()->second.deadline);
}

Result<void> ClusterService::start_call(const Call& call, const LocateLogs& request) {
  RWAL_RETURN_IF_ERROR(check_log_access(call, request.log_names));
  // No revocation of the leases follows the replacement of a stopped log.
  if (LogLocations locations = locate_logs(request.log_names);
      locations.logs.size() == request.log_names.size() && !has_stopped_log(request.log_names)) {
    Result<void> status = std::ranges::any_of(locations.logs, &LogLocation::shares_connections)
                              ? tracker_.check_catalog_current()
                              : Result<void>();
    if (status) finish_call(call, std::move(locations));
    // Without etcd, the client asks another node at once.
    if (status || !tracker_.get_lease().has_recent_read()) return status;
  }
  tracker_.read_catalog([this, call, request](const Result<void>& result) {
    if (result) return finish_call(call, locate_logs(request.log_names));
    finish_call(call, format_error(ErrorCode::kUnavailable, "node={} cannot read the catalog: {}",
                                   context_.options.node, result.error().message));
  });
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const ListLogs& /*request*/) {
  listings_[++last_listing_id_] = {call, context_.now + kListingReadTimeout};
  tracker_.read_catalog(
      [this, id = last_listing_id_](const Result<void>& /*result*/) { finish_listing(id); });
  return {};
}

void ClusterService::finish_listing(uint64_t listing_id) {
  const auto entry = listings_.extract(listing_id);
  if (!entry) return;
  const Call& call = entry.mapped().call;
  std::vector<std::string> log_names{context_.options.log_name};
  for (const auto& [log_name, log] : context_.catalog->logs) log_names.push_back(log_name);
  std::erase_if(log_names, [&](const std::string& name) {
    return !call.sender.covers_log(name, context_.options.log_name);
  });
  finish_call(call, locate_logs(log_names));
}

Result<void> ClusterService::start_call(const Call& call, const CreateLogs& request) {
  if (request.log_names.empty() || request.log_names.size() > kMaxLogCount) {
    return make_error(ErrorCode::kInvalidArgument, "the request has log_count={}, expected 1 to {}",
                      request.log_names.size(), kMaxLogCount);
  }
  RWAL_RETURN_IF_ERROR(check_log_access(call, request.log_names));
  const LogSettings settings{request.log_budget != 0 ? request.log_budget : context_.options.log_budget,
                             request.primary_rack};
  std::vector<CatalogLog> logs;
  for (const std::string& log_name : request.log_names) {
    if (log_name == context_.options.log_name)
      return make_error(ErrorCode::kAlreadyExists, "log_name={} is the cluster's initial log", log_name);
    logs.push_back({log_name, LogId{std::max<uint64_t>(random_(), 1)}, settings});
  }
  const PlacementLimits limits = placement_.observe_nodes().limits;
  return submit_change(
      call, [logs = std::move(logs), limits](Catalog& catalog) { return add_logs(catalog, logs, limits); },
      request.log_names);
}

Result<void> ClusterService::start_call(const Call& call, const GetNodeSummary& request) {
  if (request.is_traffic_report) {
    if (!call.sender.has_role(AccessRole::kNode))
      RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
    finish_call(call, NodeSummary{.node = context_.options.node,
                                  .traffic = create_traffic_report(context_, options_)});
    return {};
  }
  if (request.requires_all_logs || (request.includes_catalog && context_.catalog->generation > 0))
    RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  summarizer_.request_summary(
      [this, sender = call.sender](const HostedReplica& hosted) {
        return sender.covers_log(hosted.get_log_name(), context_.options.log_name);
      },
      [this, call, request, catalog = context_.catalog](NodeSummary summary) {
        if (request.includes_catalog) {
          summary.catalog_generation = catalog->generation;
          summary.encoded_catalog = encode_tagged(*catalog);
          summary.highest_generation = tracker_.get_highest_generation();
        }
        finish_call(call, std::move(summary));
      });
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const SetLogSettings& request) {
  RWAL_RETURN_IF_ERROR(check_log_access(call, {request.log_name}));
  if (request.log_name == context_.options.log_name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "log_name={} is the initial log, whose settings are in cluster.toml", request.log_name);
  }
  return submit_change(call, [request](Catalog& catalog) {
    return set_log_settings(catalog, request.log_name, request.log_budget, request.primary_rack);
  });
}

Result<void> ClusterService::start_call(const Call& call, const DeleteLog& request) {
  RWAL_RETURN_IF_ERROR(check_log_access(call, {request.log_name}));
  if (request.is_orphaned) {
    stores_.delete_orphan(request, std::bind_front(&ClusterService::finish_call, this, call));
    return {};
  }
  const HostedReplica* hosted = context_.replicas.find_by_name(request.log_name);
  CatalogChange deletion = [request](Catalog& catalog) {
    return delete_log(catalog, request.log_name, request.log_id);
  };
  if (hosted != nullptr && hosted->is_started() && hosted->get_log_id() == request.log_id &&
      hosted->get_replica().is_sealed())
    return submit_change(call, std::move(deletion), {}, /*requires_revocation=*/true);
  // The archive records the deletion before the catalog does, so the log must be unable to start by then.
  tracker_.change_catalog(
      [request](Catalog& catalog) { return seal_stopped_log(catalog, request.log_name, request.log_id); },
      [this, call, deletion = std::move(deletion)](const Result<void>& sealed) {
        if (const Result<void> result = sealed ? submit_change(call, deletion) : sealed; !result)
          finish_call(call, result.error());
      });
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const SetLogStopped& request) {
  RWAL_RETURN_IF_ERROR(check_log_access(call, {request.log_name}));
  if (request.log_name == context_.options.log_name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "log_name={} is the initial log, which stops and starts with its nodes",
                      request.log_name);
  }
  return submit_change(call,
                       [request](Catalog& catalog) {
                         return set_log_stopped(catalog, request.log_name, request.node, request.is_stopped);
                       },
                       {request.log_name});
}

Result<void> ClusterService::start_call(const Call& call, const ListRunningReplicas& request) {
  RWAL_RETURN_IF_ERROR(request.log_name.empty() ? authorize_cluster_command(call.sender)
                                                : check_log_access(call, {request.log_name}));
  stores_.start_call(request, std::bind_front(&ClusterService::finish_call, this, call));
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const ReadStoppedReplica& request) {
  RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  stores_.start_call(request, std::bind_front(&ClusterService::finish_call, this, call));
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const WriteDraft& request) {
  RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  RWAL_RETURN_IF_ERROR(validate_identifier(request.log_name));
  if (request.log_id == context_.options.log_id || request.log_budget > kMaxLogBudget) {
    return make_error(ErrorCode::kInvalidArgument, "a draft cannot have log_id={:016x} and log_budget={}",
                      request.log_id, request.log_budget);
  }
  stores_.start_call(request, std::bind_front(&ClusterService::finish_call, this, call));
  return {};
}

Result<void> ClusterService::start_call(const Call& call, const AddNode& request) {
  CatalogChange change = [request](Catalog& catalog) {
    return add_node(catalog, request.node, request.rack, request.address);
  };
  if (request.rack.empty()) return change_existing_catalog(call, std::move(change));
  RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  return submit_change(call, std::move(change));
}

Result<void> ClusterService::start_call(const Call& call, const SetNodeState& request) {
  RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  const PlacementLimits limits = placement_.observe_nodes().limits;
  return submit_change(
      call, [request, limits, is_final = !placement_.awaits_first_heartbeat()](Catalog& catalog) {
        Result<void> result = set_node_state(
            catalog, request.node, request.is_draining ? NodeState::kDraining : NodeState::kActive, limits);
        // The client then asks another node, which may already reach the target.
        if (!result && result.error().code == ErrorCode::kNoSpace && !is_final)
          result.error().code = ErrorCode::kUnavailable;
        return result;
      });
}

Result<void> ClusterService::start_call(const Call& call, const RemoveNode& request) {
  return change_existing_catalog(call, [request](Catalog& catalog) {
    return remove_node(catalog, request.node, request.abandons_superseded);
  });
}

Result<void> ClusterService::start_call(const Call& call, const CheckHistories& request) {
  for (const auto& [log_name, log_id, position] : request.abandoned_reservations) {
    HostedReplica* hosted = context_.replicas.find_by_name(log_name);
    if (hosted != nullptr && hosted->is_started() && hosted->get_log_id() == log_id)
      context_.replicas.request_tick(*hosted).raise_fence(position.epoch);
  }
  HistoriesChecked answer{context_.options.node};
  for (const auto& [log_name, log_id, position] : request.positions) {
    const HostedReplica* hosted = context_.replicas.find_by_name(log_name);
    if (hosted != nullptr && hosted->is_started() && hosted->get_log_id() == log_id &&
        hosted->get_replica().has_durable_position(position))
      answer.log_ids.push_back(log_id);
  }
  finish_call(call, std::move(answer));
  return {};
}

Result<void> ClusterService::change_existing_catalog(const Call& call, CatalogChange change) {
  if (tracker_.get_highest_generation() == 0) {
    finish_call(call, locate_logs({}));
    return {};
  }
  RWAL_RETURN_IF_ERROR(authorize_cluster_command(call.sender));
  return submit_change(call, std::move(change));
}

Result<void> ClusterService::submit_change(const Call& call, CatalogChange change,
                                           std::vector<std::string> log_names, bool requires_revocation) {
  const NodeStatus initial = wake_initial_replica().get_status();
  if (context_.catalog->generation == 0) RWAL_RETURN_IF_ERROR(check_cluster_format(initial));
  std::map<std::string, CatalogNode> first_nodes = options_.configured_nodes;
  for (const std::string& node : initial.removed_nodes) first_nodes.erase(node);
  tracker_.change_catalog(
      [change = std::move(change), first_nodes = std::move(first_nodes)](Catalog& catalog) {
        if (catalog.generation == 0) catalog.nodes = first_nodes;
        return change(catalog);
      },
      [this, call, requires_revocation, log_names = std::move(log_names)](const Result<void>& result) {
        if (!result) return finish_call(call, result.error());
        CatalogLease& lease = tracker_.get_lease();
        if (has_stopped_log(log_names)) lease.start_revocation();
        lease.wait_for_revocations(
            [this, call, requires_revocation, locations = locate_logs(log_names)](bool is_complete) {
              if (is_complete || !requires_revocation) return finish_call(call, locations);
              finish_call(call, format_error(ErrorCode::kOutcomeUnknown,
                                             "etcd has the deletion, but node={} reaches no quorum, so nodes "
                                             "that reach neither may still serve the log",
                                             context_.options.node));
            });
      });
  return {};
}

bool ClusterService::has_stopped_log(const std::vector<std::string>& log_names) const {
  return std::ranges::any_of(log_names, [&](const std::string& log_name) {
    const auto entry = context_.catalog->logs.find(log_name);
    return entry != context_.catalog->logs.end() && entry->second.is_stopped();
  });
}

Result<void> ClusterService::check_log_access(const Call& call,
                                              const std::vector<std::string>& log_names) const {
  for (const std::string& log_name : log_names) {
    RWAL_RETURN_IF_ERROR(validate_identifier(log_name));
    RWAL_RETURN_IF_ERROR(authorize_log(call.sender, log_name, context_.options.log_name));
  }
  return {};
}

LogLocations ClusterService::locate_logs(const std::vector<std::string>& log_names) const {
  const Catalog& catalog = *context_.catalog;
  const ReplicaOptions& initial = context_.options;
  const std::vector<NodeAddress> initial_nodes = wake_initial_replica().get_status().nodes;
  LogLocations locations{.catalog_generation = catalog.generation};
  for (const std::string& log_name : log_names) {
    if (log_name == initial.log_name) {
      locations.logs.push_back({log_name, initial.log_id, initial_nodes, false, initial.log_budget});
    } else if (const auto entry = catalog.logs.find(log_name); entry != catalog.logs.end()) {
      const CatalogLog& log = entry->second;
      const ReplicaMove move = log.move.value_or(ReplicaMove{});
      locations.logs.push_back({log_name, log.log_id, list_replica_addresses(catalog, log),
                                /*shares_connections=*/true, log.settings.log_budget,
                                log.settings.primary_rack, move.source, move.target});
      LogLocation& location = locations.logs.back();
      std::ranges::copy_if(log.replicas, std::back_inserter(location.stopped_nodes),
                           std::bind_front(&CatalogLog::is_stopped_on, &log));
      for (const SupersededLog& old_log : log.superseded_logs) {
        location.superseded_log_ids.push_back(old_log.log_id);
        std::ranges::copy(old_log.replicas, std::back_inserter(location.superseded_nodes));
      }
    }
  }
  for (const auto& [name, node] : catalog.nodes) locations.nodes.push_back({name, node.address});
  for (const NodeAddress& node : initial_nodes) {
    if (!catalog.nodes.contains(node.node)) locations.nodes.push_back(node);
  }
  for (const auto& [name, node] : catalog.generation > 0 ? catalog.nodes : options_.configured_nodes) {
    locations.racks[name] = node.rack;
    if (node.state == NodeState::kDraining) locations.draining_nodes.push_back(name);
  }
  return locations;
}

Replica& ClusterService::wake_initial_replica() const {
  return context_.replicas.wake_replica(*context_.replicas.find_replica(kInitialReplicaId));
}

}  // namespace rwal
