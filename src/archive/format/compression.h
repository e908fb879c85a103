#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/error.h"

namespace rwal {

/// Returns one zstd frame.
std::string compress_bytes(std::string_view bytes);
/// Returns one zstd frame of the concatenated `parts`.
std::string compress_parts(std::span<const std::string_view> parts);
/// Compresses a sample of `parts`, and returns true if that saves at least a tenth.
bool is_compressible(std::span<const std::string_view> parts);

/// Allocates `expected_size` bytes, whatever the frame states. Fails with kCorruption for any other size.
Result<std::string> decompress_bytes(std::string_view frame, size_t expected_size);

}  // namespace rwal
