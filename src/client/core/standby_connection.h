#pragma once

#include "client/core/client_core.h"

namespace rwal {

/// An unused connection for commits to the standby of a log that shares no sockets. It saves the handshake
/// after a failover.
class StandbyConnection final : public Session {
 public:
  explicit StandbyConnection(ClientCore& core);

  /// Connects soon, to a standby other than the node at `primary_address`. An empty one disconnects.
  void set_primary_address(std::string primary_address);
  /// Passes the connection to `session` if it leads to `primary`.
  void hand_over(const NodeAddress& primary, Session& session);

 private:
  void handle_message(Message& message) override { fail_on_unexpected_message(message); }
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;

  void postpone_connection(Duration delay);
  /// Returns true if the node at `address` is a member, or is about to become the primary.
  [[nodiscard]] bool is_useful(const std::string& address) const;

  std::string primary_address_;
  TimePoint connect_time_;
  bool has_reserved_time_ = false;  ///< `connect_time_` is from `ClientLoop::reserve_connect_time`.
};

}  // namespace rwal
