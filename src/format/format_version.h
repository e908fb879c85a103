#pragma once

#include <cstdint>

namespace rwal {

/// The oldest `format_version` that this release writes. It also reads format 1.
inline constexpr uint32_t kMinFormatVersion = 2;
/// The newest `format_version` that this release reads and writes.
inline constexpr uint32_t kMaxFormatVersion = 4;
/// From this `format_version` of its initial log on, a cluster may have a catalog, volumes and channels.
inline constexpr uint32_t kClusterFormatVersion = 4;

}  // namespace rwal
