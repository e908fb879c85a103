#pragma once

#include "recovery/node_survey.h"
#include "rwal/client.h"

namespace rwal {

/// Asks all `targets` for their status, in parallel.
std::vector<NodeProbe> probe_nodes(const std::vector<NodeAddress>& targets,
                                   const std::optional<TlsOptions>& tls);

}  // namespace rwal
