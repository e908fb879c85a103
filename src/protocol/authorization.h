#pragma once

#include <string>

#include "protocol/message.h"

namespace rwal {

/// Fails with kPermissionDenied unless `sender` may send `message` to a node.
Result<void> authorize_message(const Identity& sender, const Message& message);
/// Fails with kPermissionDenied unless `sender` covers `log_name`, whether or not that log exists.
Result<void> authorize_log(const ClientOrigin& sender, std::string_view log_name,
                           std::string_view initial_log_name);
/// Fails with kPermissionDenied unless `sender` has the role admin for all logs.
Result<void> authorize_cluster_command(const ClientOrigin& sender);

}  // namespace rwal
