#pragma once

#include <optional>

#include "archive/store/object_store.h"

// The headers that protect the body of an S3 request. Object Lock requires the CRC32C or the MD5 header.

namespace rwal {

inline constexpr const char* kUnsignedPayloadHeader = "x-amz-content-sha256: UNSIGNED-PAYLOAD";

/// libcurl 7.88 does not add this header, which the signature needs.
std::string format_sha256_header(ObjectParts body);
std::string format_crc32c_header(ObjectParts body);
/// Returns nothing if the system's cryptographic policy forbids MD5, as FIPS mode does.
std::optional<std::string> format_md5_header(ObjectParts body);

}  // namespace rwal
