#pragma once

#include <optional>
#include <string>

#include "base/types.h"

// The control records of engine hosts.

namespace rwal {

/// The first `format_version` that has these records.
inline constexpr uint32_t kEngineFormatVersion = 3;

/// From `first_lsn` until the next period, the engine's active instances selected commits by `commit_prefix`.
struct PrefixPeriod {
  Lsn first_lsn;
  std::optional<std::string> commit_prefix;  ///< Absent if the holder gave none, like a host of release 0.2.

  friend bool operator==(const PrefixPeriod&, const PrefixPeriod&) = default;
};

/// A takeover with another `commit_prefix` than that of the engine's last period.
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
