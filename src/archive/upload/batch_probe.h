#pragma once

#include "archive/read/object_locator.h"

namespace rwal {

enum class ProbeDepth : uint8_t { kHeader, kAllBytes };

/// Tests whether a reader of `view` would find a batch. `store` and `view` must outlive it.
class BatchProbe {
 public:
  BatchProbe(ObjectStore& store, LogId log_id, const ArchiveView& view)
      : store_(store), log_id_(log_id), view_(view), locator_(store, log_id) {}

  /// Returns the first batch of an intact object that holds batch `index`, or nothing if there is none. An
  /// object in cold storage counts as intact. Fails if the store is unusable.
  Result<std::optional<BatchIndex>> find_object_start(BatchIndex index, ProbeDepth depth);

 private:
  /// For a search that cannot pass an object in cold storage.
  Result<std::optional<BatchIndex>> find_listed_start(BatchIndex index, ProbeDepth depth);

  ObjectStore& store_;
  LogId log_id_;
  const ArchiveView& view_;
  ObjectLocator locator_;
};

}  // namespace rwal
