#pragma once

#include "protocol/network.h"

namespace rwal {

/// Returns true for an error that another attempt cannot resolve.
inline bool is_permanent_error(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kLogMismatch ||
         error.code == ErrorCode::kUnsupportedVersion || error.code == ErrorCode::kInvalidArgument ||
         error.code == ErrorCode::kWriterFenced || error.code == ErrorCode::kTrimmed;
}

/// Receives the events of a connection from its `ClientLoop`.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  virtual void receive_message(Message& message) = 0;
  virtual void handle_disconnect(Error cause) = 0;
};

}  // namespace rwal
