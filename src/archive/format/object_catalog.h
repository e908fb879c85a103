#pragma once

#include <functional>
#include <optional>
#include <string>

#include "archive/format/object_format.h"
#include "archive/store/object_store.h"

// The keys of the objects of a log. With NAME = lsn-FIRST-LAST.batch-FIRST-LAST.DIGEST.VARIANT:
//
//   LOG_ID/data/<last lsn>.NAME            the object
//   LOG_ID/index/<last batch_index>.NAME   empty; written after the object
//
// Numbers have 20 decimal digits, so one listing that starts at an lsn or a batch_index finds its object.
// Slashes split the number in angle brackets, which keeps each directory of a file system small. DIGEST is a
// prefix of the object's last digest, so branches never share a key. VARIANT distinguishes encodings of the
// same batches. Format 1 has neither.

namespace rwal {

/// Returns the prefix of the data keys if `sort_key` is an lsn, and else that of the index keys.
std::string format_key_prefix(LogId log_id, const ReadStart& sort_key);

struct ObjectName {
  LogId log_id;
  Lsn first_lsn;  ///< `last_lsn + 1` if the object holds only control records.
  Lsn last_lsn;
  BatchIndex first_batch_index;
  BatchIndex last_batch_index;
  std::string suffix;  ///< ".DIGEST.VARIANT".

  [[nodiscard]] bool is_format1() const { return suffix.empty(); }
  [[nodiscard]] bool ends_at(const ChainPoint& point) const;
  /// Returns true if `target` selects a batch before the first one of the object.
  [[nodiscard]] bool starts_after(const ReadStart& target) const;
  [[nodiscard]] std::string format_data_key() const;
  [[nodiscard]] std::string format_index_key() const;
  friend bool operator==(const ObjectName&, const ObjectName&) = default;
};

/// An object whose header has been read. `store` must outlive it. Errors name its key.
struct StoredObject {
  ObjectStore* store = nullptr;
  ObjectName name;
  ObjectHeader header;

  /// Fails with kCorruption if the object is missing, or its header does not match `name`.
  static Result<StoredObject> open(ObjectStore& store, const ObjectName& name);
  /// Like `open`, for `bytes` that start the object. Its errors lack the key.
  static Result<StoredObject> decode(ObjectStore& store, const ObjectName& name, std::string_view bytes);
  /// Downloads and verifies one chunk.
  [[nodiscard]] Result<Chunk> read_chunk(size_t chunk_index) const;
  /// Returns the chain after one of the object's batches. Downloads its chunk unless the batch ends it.
  [[nodiscard]] Result<ChainPoint> read_point(BatchIndex index) const;
};

/// Stores the `bytes` that `encode_object` returned for `header`. A damaged object is never replaced: the new
/// one gets another name.
Result<ObjectName> store_object(ObjectStore& store, const ObjectHeader& header, std::string_view bytes);
Result<ObjectName> store_object(ObjectStore& store, const ObjectHeader& header, ObjectParts parts,
                                const ProgressHandler& report_progress);
/// Must follow all earlier objects, so that the last entry ends a complete chain. Before format 3 it must
/// also follow their index entries.
Result<void> store_index_entry(ObjectStore& store, const ObjectName& name);
Result<void> delete_object_and_index_entry(ObjectStore& store, const ObjectName& name);

/// This many include each object that holds a given batch, unless a second upload has merged small objects.
inline constexpr size_t kObjectsPerListing = 32;

/// Returns the first objects that end at or after `target`, ordered by their end.
Result<std::vector<ObjectName>> list_objects(ObjectStore& store, LogId log_id, const ReadStart& target);
/// Returns true if `log_id` has an index key or a data key. A copy of the store can lack all empty objects.
Result<bool> has_archived_objects(ObjectStore& store, LogId log_id);
/// Calls `visit` for each object that ends at or after `target`, until it returns false.
Result<void> visit_objects(ObjectStore& store, LogId log_id, const ReadStart& target,
                           const std::function<Result<bool>(const ObjectName&)>& visit);

/// Returns true if `result` failed because an object is missing or damaged, not because the store is
/// unusable.
template <typename Value>
bool is_damage(const Result<Value>& result) {
  return !result && result.error().code == ErrorCode::kCorruption;
}

}  // namespace rwal
