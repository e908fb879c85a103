#pragma once

#include "archive/format/object_catalog.h"

namespace rwal {

/// Downloads a whole object with one request, and passes each chunk to `visit` once it is verified. It holds
/// one chunk in memory. `visit_bytes` gets the bytes as they arrive. Fails with kCorruption if the object is
/// missing or damaged.
Result<StoredObject> stream_chunks(ObjectStore& store, const ObjectName& name,
                                   const std::function<void(const Chunk&)>& visit,
                                   const std::function<void(std::string_view)>& visit_bytes);

}  // namespace rwal
