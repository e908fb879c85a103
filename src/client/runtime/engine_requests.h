#pragma once

#include "protocol/lease_messages.h"
#include "rwal/client.h"

// The requests of an engine host. Both also work with a primary of release 0.2.

namespace rwal {

/// Linearizable.
Result<EngineInfo> get_engine_info(Client& client, const std::string& engine, Timeout timeout);

/// Creates or advances `consumer`, and records that `engine` owns it. A consumer at or above `lsn` keeps its
/// position. Fails like `Client::advance_checkpoint`, and with kPermissionDenied if another engine owns it.
Result<void> advance_engine_consumer(Client& client, const std::string& engine, const std::string& consumer,
                                     Lsn lsn, LogId log_id, Timeout timeout);

}  // namespace rwal
