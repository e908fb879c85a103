#pragma once

#include "storage/volume/checkpoint_writer.h"

namespace rwal {

struct RecoveredVolume {
  VolumeLayout layout;
  Superblocks superblocks;  ///< Without an older one.
  VolumeTable table;
  RecoveredJournal journal;
  std::vector<ExtentNumber> released_extents;  ///< By the last flush.
  bool has_lost_records = false;  ///< A damaged entry has no summary, and may have changed any store.

  /// Returns the extents that must not be overwritten, in ascending order.
  [[nodiscard]] std::vector<ExtentNumber> list_used_extents() const;
};

/// Reads the newest checkpoint, and applies the journal to it. Each store that damage to the journal may have
/// shortened has `tail_damage`. Writes nothing.
Result<RecoveredVolume> recover_volume(File& file);

}  // namespace rwal
