#pragma once

// Decides which certificates may use a writer name.

#include "protocol/client_messages.h"
#include "replica/log/log_state.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// Returns false if the holder of the writer `name` is not `client`, and has another certificate
/// name. A `writer_id` is public, so it does not identify the holder.
bool matches_name_holder(const LogState& state, const std::string& name, const ClientHello& client);

/// Fails with kPermissionDenied unless `client` may act as an instance of the engine `name`: request its
/// lease, and register or advance its consumers.
Result<void> authorize_instance(const ReplicaOptions& options, const LogState& state, const std::string& name,
                                const ClientHello& client);

/// Returns the owner of `open.name` after the open, or nothing for an anonymous writer or without TLS. Fails
/// with kPermissionDenied, or with kUnavailable if a client of release 0.3 may yet request the lease.
/// `has_lease_request` is true if `client` has requested the lease of that name.
Result<std::optional<WriterOwner>> authorize_writer_open(const ReplicaOptions& options, const LogState& state,
                                                         const OpenWriter& open, const ClientHello& client,
                                                         bool has_lease_request);

}  // namespace rwal
