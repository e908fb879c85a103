#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "format/engine_records.h"

// The lease of a writer name. Each client of a lease has its own connection to the primary, so that a
// renewal never waits behind commits. Closing the holder's connection ends the lease.

namespace rwal {

inline constexpr Duration kMinLeaseTimeout = std::chrono::milliseconds(10);
inline constexpr Duration kMaxLeaseTimeout = std::chrono::hours(24);

/// Renews or watches the lease of `name`. The answer is `LeaseState` or `LeaseRefused`.
struct LeaseRequest {
  LogId log_id;
  std::string name;
  uint64_t writer_id = 0;  ///< Of the holder that renews. Zero from a client that only watches.
  Duration lease_timeout{};
};

/// Also sent to each watching client when the holder's connection closes.
struct LeaseState {
  uint64_t holder_id = 0;     ///< Zero if no writer holds the name.
  Duration remaining_time{};  ///< Zero if the lease has ended.
};

struct LeaseRefused {
  Error reason;  ///< kWriterFenced is sent only after the record that took the name is committed.
};

/// A request for the primary. Returns `EngineInfo`.
struct GetEngineInfo {
  std::string engine;
};

/// What the log records about one engine.
struct EngineInfo {
  Lsn commit_lsn;                     ///< Every later period starts above it.
  std::vector<PrefixPeriod> periods;  ///< In log order. Of several with one `first_lsn`, the last applies.
  std::vector<Consumer> consumers;    ///< Those that the engine owns.
  bool has_engine_records = false;    ///< False below kEngineFormatVersion.
};

}  // namespace rwal
