#pragma once

#include "base/bytes.h"
#include "platform/file_system.h"

namespace rwal {

/// Reads any byte range, in pieces that are small enough for flushes to run between them.
Result<SharedBytes> read_range(File& file, uint64_t offset, uint64_t size,
                               uint64_t max_io_bytes = 512 * kKiB);

/// Durably writes `bytes`, followed by zeros up to `size`, as one flush. `size` is a multiple of kBlockBytes.
Result<void> write_padded(File& file, uint64_t offset, std::string_view bytes, uint64_t size);

/// Returns an empty file, whether or not `name` exists.
Result<std::shared_ptr<File>> create_empty_file(FileSystem& files, const std::string& name);

Result<void> rename_durably(FileSystem& files, const std::string& old_name, const std::string& new_name);

}  // namespace rwal
