#pragma once

#include "recovery/node_survey.h"
#include "rwal/client.h"

namespace rwal {

/// Asks all `targets` for their status, in parallel. A node that `deny_list_file` revokes has no status.
std::vector<NodeProbe> probe_nodes(const std::vector<NodeAddress>& targets,
                                   const std::optional<TlsOptions>& tls, const std::string& deny_list_file);

}  // namespace rwal
