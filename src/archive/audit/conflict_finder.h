#pragma once

#include <deque>

#include "archive/audit/header_checker.h"
#include "archive/format/archive_lineage.h"
#include "archive/format/object_catalog.h"

namespace rwal {

/// Compares the objects that a scan did not use with those that it verified. No digest covers the links, so
/// forged ones could otherwise lead a search for one lsn to an object that no scan visits.
class ConflictFinder {
 public:
  /// `headers` receives the same chunks.
  explicit ConflictFinder(const HeaderChecker& headers) : headers_(headers) {}

  /// Call in the order of the history.
  void add_verified_chunk(const StoredObject& object, const Chunk& chunk);
  /// Returns the key of a readable object that differs in one of the verified batches. Fails with
  /// kCorruption if only its header differs from them.
  Result<std::optional<std::string>> find_conflict(ObjectStore& store, LogId log_id);

 private:
  struct VerifiedObject {
    ObjectStore* store;
    ObjectName name;
    BatchIndex first_index;
    BatchIndex last_index;
  };

  [[nodiscard]] const VerifiedObject* find_verified_object(BatchIndex index) const;
  Result<bool> is_conflicting(const ArchivedLog& log, const ObjectName& name);
  /// Returns null if the scan did not verify that batch. The result is valid until the next call.
  Result<const HashedBatch*> load_verified_batch(BatchIndex index);

  const HeaderChecker& headers_;
  std::deque<VerifiedObject> verified_;
  Chunk reference_;  ///< The last verified chunk that was downloaded again.
  const VerifiedObject* reference_object_ = nullptr;
};

}  // namespace rwal
