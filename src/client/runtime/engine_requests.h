#pragma once

#include "protocol/client_messages.h"
#include "protocol/lease_messages.h"
#include "rwal/client.h"

// The requests of an engine host. All also work with a primary of release 0.2.

namespace rwal {

/// Linearizable.
Result<EngineInfo> get_engine_info(Client& client, const GetEngineInfo& request, Timeout timeout);

/// Linearizable. Passes an `EngineInfo` with at least `commit_lsn` and `holder_id` to `callback`, on a
/// network thread. `client` must exist until then.
void request_engine_holder(Client& client, const std::string& engine, Timeout timeout,
                           const std::function<void(const Result<EngineInfo>&)>& callback);

/// Creates or moves the consumer, and records that `request.engine` owns it. A consumer that is above the lsn
/// and cannot move back keeps its position. Fails like `Client::advance_checkpoint`, and with
/// kPermissionDenied if another engine owns it.
Result<void> advance_engine_consumer(Client& client, const AdvanceCheckpoint& request, Timeout timeout);

}  // namespace rwal
