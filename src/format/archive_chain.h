#pragma once

#include <array>

#include "format/log_position.h"

// The values that describe the digest chain of an archive. docs/archive-format.md defines the chain, and
// archive_chain_schema.h has the encoding.

namespace rwal {

/// A SHA-256 value.
using Digest = std::array<uint8_t, 32>;

/// The state of the digest chain after one batch. The default value precedes the first batch.
struct ChainPoint {
  LogPosition position;
  Digest digest{};
  Duration unix_time{};  ///< Of the last batch in the chain, or 0 if that has none.

  [[nodiscard]] BatchIndex get_index() const { return position.batch_index; }
  friend bool operator==(const ChainPoint&, const ChainPoint&) = default;
};

/// Says which parts of the history are outside the digest chain.
struct ArchiveExtent {
  ChainPoint expired;   ///< The history through here has expired.
  LogPosition gap_end;  ///< The end of the last range that was recycled without being archived.
  /// The legacy history, through here, was archived without digests. The chain starts after it.
  LogPosition legacy_end;
  /// The progress of the separate chain over the legacy history.
  ChainPoint legacy_digested;

  [[nodiscard]] bool is_legacy_digest_complete() const {
    return legacy_digested.get_index() >= legacy_end.batch_index;
  }
  friend bool operator==(const ArchiveExtent&, const ArchiveExtent&) = default;
};

/// Identifies the archived history of one branch. Only objects of the chain that ends at `head` belong to it.
struct ArchiveView {
  ChainPoint head;
  ArchiveExtent extent;

  friend bool operator==(const ArchiveView&, const ArchiveView&) = default;
};

/// Consecutive batches whose times do not decrease.
struct TimeRun {
  BatchIndex first_batch_index;
  BatchIndex last_batch_index;
  Lsn first_lsn;
  Lsn last_lsn;  ///< Below `first_lsn` if the run has no commit.
  Duration first_unix_time{};
  Duration last_unix_time{};
};

/// The first of consecutive batches whose times do not decrease.
struct TimeRunStart {
  BatchIndex batch_index;
  Lsn lsn;
  Duration unix_time{};
};

/// The header of an object lists only this many of the latest runs.
inline constexpr size_t kMaxHeaderTimeRunCount = 256;

/// Returns the view of a history that has no digests.
inline ArchiveView create_legacy_view(const LogPosition& end) { return {{end}, {.legacy_end = end}}; }

}  // namespace rwal
