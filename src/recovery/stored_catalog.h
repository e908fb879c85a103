#pragma once

#include "placement/catalog.h"
#include "platform/file_system.h"

// The file `catalog` of a data directory: u32 CRC32C of the body, u32 body size, the tagged `Catalog`.

namespace rwal {

/// The result has generation 0 if the directory has no catalog.
Result<Catalog> read_stored_catalog(FileSystem& files);
/// Replaces the file atomically and durably.
Result<void> write_stored_catalog(FileSystem& files, const Catalog& catalog);

}  // namespace rwal
