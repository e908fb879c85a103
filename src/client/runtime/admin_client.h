#pragma once

#include <string>

#include "protocol/client_messages.h"
#include "rwal/client.h"

namespace rwal {

/// Sends protocol requests for the `rwal` command. Thread-safe. An `Error` response becomes a failed result.
class AdminClient {
 public:
  explicit AdminClient(Client client) : client_(std::move(client)) {}

  /// Finds the primary, and repeats `request` across failovers until `timeout`.
  Result<ResponseBody> call_primary(const RequestBody& request, Timeout timeout);
  /// Like `call_primary`, but does not block. `callback` runs on a network thread. Not for a child of `fork`.
  void post_to_primary(const RequestBody& request, Timeout timeout,
                       std::function<void(Result<ResponseBody>)> callback);
  Result<NodeStatus> get_primary_status(Timeout timeout);
  /// Makes one attempt. Fails at once if `address` refuses the connection.
  Result<ResponseBody> call_node(const std::string& address, const RequestBody& request, Timeout timeout);
  /// Returns the received topology with the highest epoch.
  [[nodiscard]] Topology get_topology() const;
  [[nodiscard]] size_t get_max_buffered_bytes() const;

 private:
  Client client_;
};

/// Returns the `Body` alternative of `response`.
template <typename Body>
Result<Body> extract_response(Result<ResponseBody> response) {
  RWAL_RETURN_IF_ERROR(response);
  if (auto* body = std::get_if<Body>(&*response)) return std::move(*body);
  return make_error(ErrorCode::kProtocolViolation, "unexpected response type {}", response->index());
}

}  // namespace rwal
