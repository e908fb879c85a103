#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "rwal/outcome.h"

// A history file is an array of `Event`. Only the events of one thread are ordered, so files can be
// concatenated. A stream is the commits that one writer submits between two opens or resets, with sequences
// from 0.

namespace rwal::promises {

enum class EventKind : uint8_t {
  kOutage,         ///< At most one node could flush from `start_ns` to `end_ns`. Written by random_faults.py.
  kOutcome,        ///< The callback of one commit.
  kResolution,     ///< The result of `resolve_commit`.
  kStreamEnd,      ///< `sequence` is the number of submitted commits.
  kWriterStart,    ///< An open or reset of the named writer returned `lsn`.
  kFencedSuccess,  ///< A reset or checkpoint succeeded through a writer that had lost its name.
  kLogEntry,       ///< The reference reader received one commit.
  kRead,           ///< Another reader received the lsns from `sequence` through `lsn`.
  kReaderError,    ///< A reader that expected `lsn` received another lsn or an undocumented error.
  kTrimmed,        ///< A reader was told that `lsn` is trimmed.
  kCommitLsn,      ///< The result of `get_commit_lsn`.
  kCheckpoint,     ///< An attempt to advance the only consumer to `lsn`.
  kDiskRange,      ///< The disk of a stopped member holds the lsns from `sequence` through `lsn`.
  kDiskEntry,      ///< One commit on that disk.
};

struct Event {
  EventKind kind = EventKind::kOutage;
  OutcomeKind outcome = OutcomeKind::kConfirmed;
  uint16_t timeout_ms = 0;
  uint32_t stream = 0;
  uint64_t sequence = 0;
  uint64_t lsn = 0;
  uint64_t digest = 0;  ///< For kRead, the sum of `bind_digest` over the range.
  int64_t start_ns = 0;
  int64_t end_ns = 0;
};
static_assert(sizeof(Event) == 48);

/// The first record of each recorded commit.
struct CommitKey {
  uint64_t stream = 0;
  uint64_t sequence = 0;
};

/// Returns CLOCK_MONOTONIC. The checker compares the times of all processes that write a history, so they
/// must read this one clock, on one machine.
int64_t get_time_ns();

/// Uses the CRC-32 of zlib, which python_readers.py can compute, and which the product does not use.
uint64_t compute_digest(std::span<const Record> records);
/// Combines a commit's digest with its lsn, so that a sum of results depends on the order.
inline uint64_t bind_digest(uint64_t digest, uint64_t lsn) { return digest * (2 * lsn + 1); }

/// Appends to a history file, possibly together with other processes. Thread-safe.
class HistoryWriter {
 public:
  explicit HistoryWriter(std::string path) : path_(std::move(path)) {}

  /// Performs no I/O.
  void add_event(const Event& event);
  Result<void> flush_events();

 private:
  std::string path_;
  std::mutex mutex_;
  std::vector<Event> events_;
};

}  // namespace rwal::promises
