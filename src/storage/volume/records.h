#pragma once

#include <map>
#include <variant>

#include "format/storage_messages.h"
#include "storage/volume/layout.h"

// The payload of a journal entry is a sequence of records. Each changes the `VolumeTable`.

namespace rwal {

/// Identifies a store in one volume. Never reused, so no record of a deleted store applies to a later one.
using StoreNumber = uint64_t;

struct StoreDescription {
  LogId log_id;
  std::string log_name;
  std::string catalog_entry;  ///< Opaque to the volume.

  friend bool operator==(const StoreDescription&, const StoreDescription&) = default;
};

/// Small values that the node keeps beside its stores, by key.
using VolumeProperties = std::map<std::string, std::string>;

struct StoredBlobSnapshot {
  LogPosition applied;
  LogPosition trimmed;
  MirroredBlob state;
};

/// Creates the store if it is missing.
struct DescribeStore {
  StoreDescription description;
};

struct AddExtent {
  ExtentNumber extent = 0;
};

/// Appends a batch, whose only copy is this record until its write-back.
struct JournalBatch {
  Batch batch;
};

/// A run at the end of the store's stream holds the batches after its `written_end` through `end`.
struct AddRun {
  uint32_t byte_count = 0;
  bool starts_chunk = false;
  LogPosition end;
};

/// Requires that all batches are written back.
struct TruncateStore {
  LogPosition end;
};

/// Requires that all batches are written back. Trims or reseeds, as `SaveSnapshot` does.
struct SetSnapshot {
  StoredBlobSnapshot snapshot;
};

/// Ends the log at `end`, after which a recovery could not read it. Requires that all batches are written
/// back.
struct DiscardTail {
  LogPosition end;
  BatchIndex commit_batch_index;  ///< See `TailDamage`.
  bool discards_snapshot = false;
};

struct DeleteStore {};

/// Belongs to no store. An empty value removes its key.
struct SetProperties {
  VolumeProperties properties;
};

/// Belongs to no store, and changes nothing. It replaces the previous entry if that is damaged, so that only
/// the stores with batches in it lose anything.
struct PreviousEntry {
  std::string records;  ///< The encoded list, without its `JournalBatch` and `PreviousEntry` records.
  std::vector<StoreNumber> batch_stores;
};

/// The index of an alternative is its type on disk.
using VolumeChange = std::variant<DescribeStore, AddExtent, JournalBatch, AddRun, TruncateStore, SetSnapshot,
                                  DiscardTail, DeleteStore, SetProperties, PreviousEntry>;

struct VolumeRecord {
  StoreNumber store = 0;
  VolumeChange change;
};

RWAL_DEFINE_LAYOUT(StoreDescription, log_id, log_name, catalog_entry);
RWAL_DEFINE_LAYOUT(StoredBlobSnapshot, applied, trimmed, state);
RWAL_DEFINE_LAYOUT(DescribeStore, description);
RWAL_DEFINE_LAYOUT(AddExtent, extent);
RWAL_DEFINE_LAYOUT(JournalBatch, batch);
RWAL_DEFINE_LAYOUT(AddRun, byte_count, starts_chunk, end);
RWAL_DEFINE_LAYOUT(TruncateStore, end);
RWAL_DEFINE_LAYOUT(SetSnapshot, snapshot);
RWAL_DEFINE_LAYOUT(DiscardTail, end, commit_batch_index, discards_snapshot);
RWAL_DEFINE_LAYOUT(SetProperties, properties);
RWAL_DEFINE_LAYOUT(PreviousEntry, records, batch_stores);
RWAL_DEFINE_LAYOUT(VolumeRecord, store, change);

}  // namespace rwal
