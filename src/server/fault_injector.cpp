#include "server/fault_injector.h"

#include <algorithm>

namespace rwal {

bool DiskFaultInjector::intercept_message(const Node& node, ConnectionId connection, const Message& message) {
  const auto* request = std::get_if<Request>(&message);
  const auto* fault = request != nullptr ? std::get_if<InjectFault>(&request->body) : nullptr;
  if (fault == nullptr || !node.is_client(connection)) return false;
  const Result<void> result = inject_fault(node, connection, request->log_id, *fault);
  network_.send(connection, Response{request->request_id, result ? ResponseBody() : result.error()});
  return true;
}

void DiskFaultInjector::handle_disconnect(ConnectionId connection) {
  if (connection == flush_failure_requester_) disk_.inject_fault({.fails_flush = true});
}

Result<void> DiskFaultInjector::inject_fault(const Node& node, ConnectionId connection, LogId log_id,
                                             InjectFault fault) {
  if (!is_allowed_)
    return make_error(ErrorCode::kPermissionDenied, "node={} does not have allow_fault_injection=true",
                      node_);
  const auto has_log_id = [&](const auto& entry) { return entry.second->get_log_id() == log_id; };
  if (log_id != LogId{} && std::ranges::none_of(node.get_replica_table().get_replicas(), has_log_id))
    return make_error(ErrorCode::kLogMismatch, "node={} does not have log_id={:016x}", node_, log_id);
  logger_.log_event(Severity::kWarning, "a client injected a disk fault");
  if (std::exchange(fault.fails_flush, false)) flush_failure_requester_ = connection;
  loses_power_ |= fault.loses_power;
  disk_.inject_fault(fault);
  return {};
}

}  // namespace rwal
