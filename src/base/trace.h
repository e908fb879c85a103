#pragma once

#include "base/types.h"

namespace rwal {

/// The points of a commit's path. benchmarks/latency_breakdown.py has the same numbers.
enum class TracePoint : uint8_t {
  // The key is the commit's lsn.
  kArrival = 1,
  kCallback,
  // The key identifies a sampled commit by its generation and sequence.
  kCommitSent,
  kCommitReceived,
  kConfirmationSent,  ///< The value is the commit's lsn.
  kConfirmationReceived,
  // The key is the last lsn that the event covers.
  kBatchAppended,
  kFlushStarted,
  kFlushEnded,
  kAckSent,  ///< The value is the `stream_id`.
  kAckReceived,
};

/// Returns true if the environment variable RWAL_TRACE_DIRECTORY is set.
bool is_tracing();

/// Adds an event to the file RWAL_TRACE_DIRECTORY/PID, until that is full. Requires `is_tracing`.
/// Thread-safe and lock-free.
void record_trace_event(TracePoint point, TimePoint time, uint64_t key, uint64_t value = 0);

}  // namespace rwal
