#pragma once

#include <cstdint>

namespace rwal {

/// The oldest `format_version` that this release writes. It also reads format 1.
inline constexpr uint32_t kMinFormatVersion = 2;
/// The newest `format_version` that this release reads and writes.
inline constexpr uint32_t kMaxFormatVersion = 3;

}  // namespace rwal
