#pragma once

#include <optional>
#include <string>

#include "base/types.h"

// The control records of engine hosts.

namespace rwal {

/// The first `format_version` that has these records. In format 2, fields of `WriterOpenRecord` and
/// `CheckpointRecord` carry their content.
inline constexpr uint32_t kEngineFormatVersion = 3;

/// From `first_lsn` until the next period, the engine's active instances selected commits by `commit_prefix`.
struct PrefixPeriod {
  Lsn first_lsn;
  std::optional<std::string> commit_prefix;  ///< Absent if the holder gave none, like a host of release 0.2.

  friend bool operator==(const PrefixPeriod&, const PrefixPeriod&) = default;
};

/// No commit from `first_lsn` through `last_lsn` has the engine's `commit_prefix`.
struct SkippedRange {
  Lsn first_lsn;
  Lsn last_lsn;
  uint32_t prefix_checksum = 0;  ///< The CRC32C of that prefix.
};

/// The engine's first start, or a takeover with another `commit_prefix` than that of its last period.
struct EnginePrefixRecord {
  std::string engine;
  PrefixPeriod period;
};

/// `consumer` belongs to an instance of `engine` until it is removed.
struct EngineConsumerRecord {
  std::string engine;
  std::string consumer;
};

}  // namespace rwal
