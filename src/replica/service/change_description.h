#pragma once

#include "replica/log/log_state.h"

namespace rwal {

/// Returns true if `rwal history` lists the applied request `body`. It omits the routine checkpoints of
/// applications, which would displace all other changes.
bool is_administrative(const RequestBody& body, const ClientHello& client, const LogState& state);

/// Returns the command and the parameters of `body`, as one line.
std::string describe_change(const RequestBody& body);

}  // namespace rwal
