#pragma once

#include <vector>

#include "format/archive_records.h"

namespace rwal {

/// What the log has recorded about the digest chain of its archive.
struct ArchiveState {
  /// Ends of verified objects, ascending, from which the live log can be archived again. The last one is the
  /// head. Empty until the chain starts.
  std::vector<ChainPoint> points;
  ArchiveExtent extent;
  uint64_t rewind_count = 0;
  BatchIndex last_change_index;  ///< Of the last batch with a control record that a restore needs.
  BatchIndex expiry_index;       ///< Of the batch that records `extent.expired`; 0 if a restore dropped it.

  void apply_archived(const ArchiveRecord& record);
  /// `legacy_end` is where the chain starts, if it has not started yet.
  void apply_rewind(const ArchiveRewindRecord& record, const LogPosition& legacy_end);
  void apply_legacy_digest(const LegacyDigestRecord& record);
  void apply_expiry(const ArchiveExpiryRecord& record, BatchIndex batch_index);
  /// Keeps the last point at or before `position`, so that a rewind can reach each later batch.
  void remove_points_before(const LogPosition& position);

  /// Returns the position after which the archived batches can be uploaded again.
  [[nodiscard]] LogPosition find_live_start(const LogPosition& trimmed) const;
  /// Returns the last point at or before `index`, or the default position if there is none.
  [[nodiscard]] LogPosition find_last_point(BatchIndex index) const;
  /// Returns the first point at or after `position`, or else `position`. A trim ends there, because an upload
  /// needs the digest at its start.
  [[nodiscard]] LogPosition align_trim(const LogPosition& position) const;
};

}  // namespace rwal
