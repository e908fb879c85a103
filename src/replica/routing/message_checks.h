#pragma once

#include "protocol/message.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// Returns the error for a message that its connection may not carry.
inline Result<void> reject_message(const Message& message) {
  return make_error(ErrorCode::kProtocolViolation, "message_type={} is not valid on this connection",
                    message.index());
}

/// Fails with kLogMismatch unless `log_id` is zero or that of the node.
inline Result<void> check_log_id(const ReplicaOptions& options, LogId log_id) {
  if (log_id == LogId{} || log_id == options.log_id) return {};
  return make_error(ErrorCode::kLogMismatch, "the client has log_id={:016x}, but node={} has log_id={:016x}",
                    log_id, options.node, options.log_id);
}

}  // namespace rwal
