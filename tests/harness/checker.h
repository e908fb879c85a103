#pragma once

#include <chrono>
#include <map>

#include "harness/history.h"

namespace rwal::promises {

struct CheckOptions {
  /// With an archive, no lsn may be reported as trimmed.
  bool has_archive = false;
  /// The scheduling delay by which an outcome may follow its timeout.
  std::chrono::nanoseconds timeout_tolerance = std::chrono::milliseconds(250);
};

struct Violation {
  uint64_t count = 0;
  Event first_event;
  Event first_observation;  ///< The earliest answer that showed the lsn of `first_event` to be committed.
};

struct CheckReport {
  std::map<std::string_view, Violation> violations;  ///< By the rule names of tests/README.md.
  std::map<std::string_view, uint64_t> counts;
  int64_t max_timeout_overrun_ns = 0;
};

/// Checks the complete history of a log that was empty at first and had no other client. Takes linear time.
CheckReport check_history(std::span<const Event> events, const CheckOptions& options);

}  // namespace rwal::promises
