#pragma once

#include "storage/volume/volume_recovery.h"

// Reads the volume of a stopped node, and writes nothing.

namespace rwal {

struct StoredVolume : RecoveredVolume {
  std::shared_ptr<File> file;

  /// Selects the newest store with that name.
  [[nodiscard]] Result<StoreNumber> find_store(std::string_view log_name) const;
};

/// Fails with kNotFound if the directory has no volume.
Result<StoredVolume> open_stored_volume(FileSystem& files);

/// Returns the copy that a recovery would read of the batch with the commit `lsn`. If the batch continues in
/// another part of the file, it returns only the first part.
Result<FileRange> locate_batch(const StoredVolume& volume, StoreNumber number, Lsn lsn);

/// Verifies the metadata, and every batch and snapshot of the store `number`, or of all stores. Returns one
/// description for each damaged part.
Result<std::vector<std::string>> find_volume_damage(const StoredVolume& volume,
                                                    std::optional<StoreNumber> number = {});

}  // namespace rwal
