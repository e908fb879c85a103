#pragma once

#include "archive/audit/digest_token.h"

// A cluster that was copied together with its etcd writes a second branch under the same log_id.

namespace rwal {

/// Returns each branch of a log, longest first. There is only one unless the log has a fork mark.
Result<std::vector<ArchiveView>> list_archive_branches(ObjectStore& store, LogId log_id);

/// If the store holds several branches, selects the only one that `token` belongs to.
Result<void> select_archive_branch(ArchiveReader& reader, const DigestToken& token);

/// If the store holds several branches, selects the longest one that does not contradict `position`.
Result<void> select_branch_through(ArchiveReader& reader, const LogPosition& position);

/// Fails with kLogMismatch unless `store` has an object with the last batch of `view`. A previous store or a
/// backup has the marker and the earlier objects too.
Result<void> check_current_store(ObjectStore& store, LogId log_id, const ArchiveView& view);

/// Deletes the objects that contradict the history of `view`, and then the fork marks. Returns their number.
Result<uint64_t> prune_other_branches(ObjectStore& store, LogId log_id, const ArchiveView& view);

}  // namespace rwal
