#pragma once

#include "storage/volume/checkpoint_writer.h"

namespace rwal {

struct RecoveredVolume {
  VolumeLayout layout;
  Superblocks superblocks;  ///< Without an older one.
  VolumeTable table;
  RecoveredJournal journal;
  std::vector<ExtentNumber> released_extents;  ///< By the last flush.

  /// Returns the extents that must not be overwritten, in ascending order.
  [[nodiscard]] std::vector<ExtentNumber> list_used_extents() const;
};

/// Reads the newest checkpoint, and applies the journal to it. After damage to the journal, every store has
/// `tail_damage`. Writes nothing.
Result<RecoveredVolume> recover_volume(File& file);

}  // namespace rwal
