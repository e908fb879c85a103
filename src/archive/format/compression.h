#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace rwal {

/// Returns one zstd frame.
std::string compress_bytes(std::string_view bytes);

/// Allocates `expected_size` bytes, whatever the frame states. Fails with kCorruption for any other size.
Result<std::string> decompress_bytes(std::string_view frame, size_t expected_size);

}  // namespace rwal
