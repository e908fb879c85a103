#pragma once

#include "archive/audit/archive_audit.h"

// An expiry also deletes the history that its log shares with other branches, which do not record it.

namespace rwal {

/// Returns the options for an audit of `reader` with `tokens`. A token of the live log of another branch is
/// verified against that branch and, if it covers an expiry, becomes `AuditOptions::proved_expiry`. Fails
/// with kTrimmed if that expiry ends after the shared history.
Result<AuditOptions> prove_shared_expiry(const ArchiveReader& reader, const std::vector<DigestToken>& tokens);

/// Adds to `error` that the headers of another branch state a later expiry of the history of `reader`, if any
/// do.
Error describe_shared_expiry(ArchiveReader& reader, Error error);

}  // namespace rwal
