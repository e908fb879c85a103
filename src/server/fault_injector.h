#pragma once

#include "node/node.h"
#include "platform/disk_model.h"
#include "server/logger.h"

namespace rwal {

/// Executes `rwal inject` on the node's disk, which all its logs share. Only for the handler's loop.
class DiskFaultInjector {
 public:
  DiskFaultInjector(std::string node, bool is_allowed, DiskModel& disk, Network& network, Logger& logger)
      : node_(std::move(node)), is_allowed_(is_allowed), disk_(disk), network_(network), logger_(logger) {}

  /// Returns true if `message` is a client's `InjectFault`, which is then answered.
  bool intercept_message(const Node& node, ConnectionId connection, const Message& message);
  void handle_disconnect(ConnectionId connection);
  /// Returns true once after a request to cut the power. The caller first sends the queued answer.
  bool take_power_loss() { return std::exchange(loses_power_, false); }

 private:
  Result<void> inject_fault(const Node& node, ConnectionId connection, LogId log_id, InjectFault fault);

  std::string node_;
  bool is_allowed_;
  DiskModel& disk_;
  Network& network_;
  Logger& logger_;
  bool loses_power_ = false;
  /// Flushes fail once this connection closes. An earlier failure could end the process before its reply.
  ConnectionId flush_failure_requester_ = 0;
};

}  // namespace rwal
