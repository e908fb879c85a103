#include "replica/routing/client_router.h"

#include "replica/routing/message_checks.h"
#include "replica/service/writer_ownership.h"

namespace rwal {

Result<void> ClientRouter::route_message(ConnectionId connection, ClientConnection& client,
                                         Message&& message) {
  if (client.is_operator && holds_any_of<OpenWriter, Subscribe>(message))
    return make_error(ErrorCode::kInvalidArgument,
                      "a client with is_operator=true cannot open a writer or a reader");
  PrimaryServices* services = primary_.find_services_for_writers();
  if (auto* commits = std::get_if<SubmitCommits>(&message)) {
    for (const CommitRun& run : commits->runs) {
      client.commit_rate.add_amount(now_, run.summary.commit_count);
      client.write_rate.add_amount(now_, run.commits.size());
    }
    if (services != nullptr) return services->writers.handle_commits(connection, std::move(*commits));
  } else if (const auto* open = std::get_if<OpenWriter>(&message)) {
    if (const auto result = open_writer(connection, client.hello, *open); !result)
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
    if (const auto result = route_request(connection, client.hello, *request); !result) {
      network_.send(connection, Response{request->request_id, result.error()});
    }
  } else if (const auto* watch = std::get_if<WatchTopology>(&message)) {
    publisher_.add_watcher(connection, *watch, now_);
  } else {
    return reject_message(message);
  }
  return {};
}

void ClientRouter::handle_disconnect(ConnectionId connection) {
  if (PrimaryServices* services = primary_.find_services_for_writers())
    services->handle_disconnect(connection);
  readers_.handle_disconnect(connection);
  publisher_.remove_watcher(connection);
}

Result<void> ClientRouter::check_deadline(std::optional<Duration> deadline, ErrorCode code) const {
  if (!deadline || now_.time_since_epoch() < *deadline) return {};
  return make_error(code, "the request reached node={} {}s after its deadline", options_.node,
                    to_seconds(now_.time_since_epoch() - *deadline));
}

Result<void> ClientRouter::route_request(ConnectionId connection, const ClientHello& client,
                                         const Request& request) {
  // After kNotPrimary, a client that still waits reads the primary's clock again and sends another copy.
  RWAL_RETURN_IF_ERROR(check_deadline(request.deadline, ErrorCode::kNotPrimary));
  return requests_.route_request(connection, client, request);
}

Result<void> ClientRouter::open_writer(ConnectionId connection, const ClientHello& client,
                                       const OpenWriter& open) {
  PrimaryServices* services = primary_.find_services_for_writers();
  if (services == nullptr) return make_error(replicator_.create_not_primary_error());
  RWAL_RETURN_IF_ERROR(check_log_id(options_, open.log_id));
  RWAL_RETURN_IF_ERROR(check_deadline(open.deadline, ErrorCode::kUnavailable));
  RWAL_RETURN_IF_ERROR(services->engines.leases.check_takeover(open));
  services->writers.handle_open(connection, client, open,
                                services->engines.instances.find_lease_timeout(open.name, client));
  return {};
}

Result<void> ClientRouter::route_engine_message(ConnectionId connection, const ClientHello& client,
                                                const Message& message) {
  PrimaryServices* services = primary_.find_services();
  if (services == nullptr) return make_error(replicator_.create_not_primary_error());
  if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    RWAL_RETURN_IF_ERROR(check_log_id(options_, request->log_id));
    RWAL_RETURN_IF_ERROR(
        authorize_instance(options_, services->sequencer.get_tail_state(), request->name, client));
    return services->engines.handle_lease_request(connection, client, *request);
  }
  const auto& watch = std::get<WatchEngine>(message);
  RWAL_RETURN_IF_ERROR(check_log_id(options_, watch.log_id));
  return services->engines.discovery.handle_watch(connection, watch);
}

Result<void> ClientRouter::open_subscription(ConnectionId connection, const Subscribe& subscribe) {
  RWAL_RETURN_IF_ERROR(replicator_.check_readable());
  RWAL_RETURN_IF_ERROR(check_log_id(options_, subscribe.log_id));
  return readers_.handle_subscribe(connection, subscribe);
}

}  // namespace rwal
