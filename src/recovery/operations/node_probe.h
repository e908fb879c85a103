#pragma once

#include "recovery/node_survey.h"
#include "rwal/client.h"

namespace rwal {

/// Asks all `targets` for their status, in parallel. A node that `deny_list_file` revokes has no status.
std::vector<NodeProbe> probe_nodes(const std::vector<NodeAddress>& targets,
                                   const std::optional<TlsOptions>& tls, const std::string& deny_list_file);

/// Calls `probe_target` for all `targets`, in parallel.
std::vector<NodeProbe> run_probes(const std::vector<NodeAddress>& targets,
                                  const std::function<NodeProbe(const NodeAddress&)>& probe_target);

/// Returns true only if every IP address of HOST:PORT answers with a reset, so no process listens there.
bool refuses_connections(const std::string& address);

}  // namespace rwal
