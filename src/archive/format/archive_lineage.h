#pragma once

#include "archive/format/archive_marker.h"

namespace rwal {

/// A log whose objects hold part of the history of a given log.
struct ArchivedLog {
  ObjectStore* store = nullptr;
  LogId log_id;
  LogPosition end;  ///< Its later batches are not part of that history.
  /// Owns `store` if that is the source of a copy, which must not be changed.
  std::shared_ptr<ObjectStore> source_store;
  bool has_cold_marker = false;  ///< Its ancestors are unknown.
};

enum class LineageScope : uint8_t {
  kAllStores,
  kOwnStore,         ///< Ends before the first ancestor that is read from the source of a copy.
  kReadableMarkers,  ///< Ends with the first log whose marker is in cold storage.
};

/// Returns `log_id` and then its ancestors. Fails with kLogMismatch if a marker is missing, which also
/// distinguishes a missing mount from an empty archive.
Result<std::vector<ArchivedLog>> load_lineage(ObjectStore& store, LogId log_id,
                                              LineageScope scope = LineageScope::kAllStores);

}  // namespace rwal
