#include "replica/routing/request_router.h"

#include "replica/routing/message_checks.h"

namespace rwal {
namespace {

/// The listings that have waited for the standby are all answered in one group of events.
constexpr int64_t kMaxPendingListingCount = 64;

}  // namespace

Result<void> RequestRouter::route_request(ConnectionId connection, const ClientHello& client,
                                          const Request& request) {
  if (holds_any_of<GetStatus, GetHistory, GetAdminHistory, ListClients, ListConsumers, ListWriters>(
          request.body))
    return queue_.push_request(connection, request);
  return execute_request(connection, client, request);
}

void RequestRouter::serve_queries() {
  if (queue_.empty()) return;
  queue_.serve_requests([this](ConnectionId connection, const Request& request) {
    return try_start_query(connection, request);
  });
}

bool RequestRouter::try_start_query(ConnectionId connection, const Request& request) {
  PrimaryServices* services = primary_.find_services();
  if (services != nullptr && holds_any_of<ListConsumers, ListWriters>(request.body)) {
    if (pending_listings_.use_count() > kMaxPendingListingCount) return false;
    services->sequencer.defer_action([reference = pending_listings_] {});
  }
  if (const auto result = execute_request(connection, {}, request); !result)
    network_.send(connection, Response{request.request_id, result.error()});
  return true;
}

Result<void> RequestRouter::execute_request(ConnectionId connection, const ClientHello& client,
                                            const Request& request) {
  if (replicator_.is_running()) RWAL_RETURN_IF_ERROR(check_log_id(options_, request.log_id));
  PrimaryServices* services = primary_.find_services();
  if (std::optional<ResponseBody> answer = queries_.answer_query(request.body, services)) {
    network_.send(connection, Response{request.request_id, std::move(*answer)});
    return {};
  }
  if (std::holds_alternative<UnknownType>(request.body)) {
    return make_error(ErrorCode::kUnsupportedVersion, "the release of node={} does not know this request",
                      options_.node);
  }
  if (services == nullptr) return make_error(replicator_.create_not_primary_error());
  if (const auto* purge = std::get_if<NodePurgeRecord>(&request.body))
    RWAL_RETURN_IF_ERROR(access_.check_purge(purge->node, client.sender));
  services->requests.handle_request(connection, request, client, select_executor(request.body, *services));
  return {};
}

RequestExecutor RequestRouter::select_executor(const RequestBody& body, PrimaryServices& services) {
  if (const auto* start = std::get_if<StartSwitchover>(&body))
    return [this, start, &services] { return switchover_.start_switchover(start->node, services.sequencer); };
  if (const auto* seal = std::get_if<SealRecord>(&body)) {
    return [seal, &services]() -> Result<ResponseBody> {
      RWAL_RETURN_IF_ERROR(services.writers.seal_log(*seal));
      return ResponseBody{};
    };
  }
  if (const auto* retirement = std::get_if<RetireEngine>(&body)) {
    return [retirement, &services]() -> Result<ResponseBody> {
      RWAL_RETURN_IF_ERROR(services.engines.monitor.retire_engine(retirement->engine, services.sequencer));
      return ResponseBody{};
    };
  }
  return {};
}

}  // namespace rwal
