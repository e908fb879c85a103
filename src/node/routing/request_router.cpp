#include "node/routing/request_router.h"

#include "node/routing/message_checks.h"

namespace rwal {

Result<void> RequestRouter::route_request(ConnectionId connection, const ClientHello& client,
                                          const Request& request) {
  if (replica_.is_running()) RWAL_RETURN_IF_ERROR(check_log_id(options_, request.log_id));
  PrimaryServices* services = primary_.find_services();
  if (std::optional<ResponseBody> answer = queries_.answer_query(request.body, services)) {
    network_.send(connection, Response{request.request_id, std::move(*answer)});
    return {};
  }
  if (std::holds_alternative<UnknownType>(request.body)) {
    return make_error(ErrorCode::kUnsupportedVersion, "the release of node={} does not know this request",
                      options_.node);
  }
  if (services == nullptr) return make_error(replica_.create_not_primary_error());
  if (const auto* purge = std::get_if<NodePurgeRecord>(&request.body))
    RWAL_RETURN_IF_ERROR(access_.check_purge(purge->node, client.sender));
  services->requests.handle_request(connection, request, client, select_executor(request.body, *services));
  return {};
}

RequestExecutor RequestRouter::select_executor(const RequestBody& body, PrimaryServices& services) {
  if (const auto* start = std::get_if<StartSwitchover>(&body))
    return [this, start, &services] { return switchover_.start_switchover(start->node, services.sequencer); };
  if (const auto* retirement = std::get_if<RetireEngine>(&body)) {
    return [retirement, &services]() -> Result<ResponseBody> {
      RWAL_RETURN_IF_ERROR(services.engines.monitor.retire_engine(retirement->engine, services.sequencer));
      return ResponseBody{};
    };
  }
  return {};
}

}  // namespace rwal
