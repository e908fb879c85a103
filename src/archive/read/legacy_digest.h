#pragma once

#include "archive/read/archive_reader.h"

namespace rwal {

/// Continues the digest of the legacy history of `reader` over about `max_bytes`, or to its end.
Result<LegacyDigestRecord> digest_legacy_history(ArchiveReader& reader, uint64_t max_bytes);

}  // namespace rwal
