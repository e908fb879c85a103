#pragma once

#include "instance.h"
#include "network.h"

namespace rwal::wallet {

/// Runs one instance: recovers, follows, takes over and serves game servers, until SIGINT, SIGTERM or an
/// error. Publishes `instance.engine.address`, or `listen_address` if that is empty.
Result<void> run_server(const Client& client, InstanceOptions instance, const NetworkOptions& network_options,
                        const std::string& listen_address);

}  // namespace rwal::wallet
