#pragma once

#include "replica/log/record_check.h"

namespace rwal {

/// Succeeds if `reply`, a linearizable read, shows that the log can do without the replica on `node`, which
/// has seen `known`. The members of its active epoch must then still report that they have that replica's
/// commits. spec/epoch_change.pml has a seeded bug for each condition.
Result<void> check_removal_record(const Result<MetadataReply>& reply, const KnownEpochs& known,
                                  const std::string& node);

}  // namespace rwal
