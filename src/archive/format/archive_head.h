#pragma once

#include "archive/format/object_catalog.h"

namespace rwal {

/// Returns the history that ends with the object of `header`.
ArchiveView create_object_view(const ObjectHeader& header);

/// Returns the history through the last object of a log, with a logarithmic number of requests.
Result<ArchiveView> find_last_view(ObjectStore& store, LogId log_id);

/// Returns the highest batch index in the keys of the log's own objects, on any branch, or 0. Reads no
/// object.
Result<BatchIndex> find_last_archived_index(ObjectStore& store, LogId log_id);

/// Like `find_last_view`, but omits the last objects while they are lost or have a damaged header. Returns
/// nothing unless the remaining history reaches `min_lsn`.
Result<std::optional<ArchiveView>> find_last_readable_view(ObjectStore& store, LogId log_id, Lsn min_lsn);

struct ContinuingObjects {
  std::vector<StoredObject> objects;  ///< In the order of the chain.
  /// Start after a missing object. Concurrent uploads leave such objects too, so they alone show no loss.
  std::vector<ObjectName> detached_objects;
  Result<void> completeness;  ///< Failed if the object that follows `objects` is damaged or lost.
};

/// Returns the data objects that continue the digest chain from `head`, or from a later expiry, with or
/// without index keys.
Result<ContinuingObjects> list_continuing_objects(ObjectStore& store, LogId log_id, ChainPoint head);

/// Returns the last lsn of `head`, of the readable objects that continue it, and of those after a loss.
Result<Lsn> find_last_stored_lsn(ObjectStore& store, LogId log_id, const ChainPoint& head);

}  // namespace rwal
