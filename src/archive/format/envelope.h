#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

// Each nonempty object of an archive starts with an envelope: a magic, a checksum, a version and one value.

namespace rwal {

inline constexpr uint32_t kArchiveFormatVersion = 2;
/// Zeros pad an envelope to this size, which is that of every envelope of format 1.
inline constexpr size_t kMinEnvelopeBytes = 512;
/// The envelope of a marker or a data object fits in one read of this size.
inline constexpr size_t kMaxHeaderBytes = 16 * kKiB;

struct Envelope {
  uint32_t version = 0;
  size_t size = 0;    ///< Includes the padding.
  SharedBytes value;  ///< Refers to the decoded bytes.
};

/// `magic` has 8 characters.
std::string encode_envelope(std::string_view magic, std::string_view value,
                            uint32_t version = kArchiveFormatVersion);
/// Decodes the envelope at the start of `bytes`.
Result<Envelope> decode_envelope(std::string_view magic, std::string_view bytes);

}  // namespace rwal
