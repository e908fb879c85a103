#pragma once

#include <optional>
#include <string>

#include "archive/object_format.h"
#include "format/storage_messages.h"

// The keys of the objects of a log. With RANGE = lsn-FIRST-LAST.batch-FIRST-LAST:
//
//   LOG_ID/data/<last lsn>.RANGE            the object
//   LOG_ID/index/<last batch_index>.RANGE   empty; written after the object
//
// Numbers have 20 decimal digits, so one listing that starts at an lsn or a batch_index finds its object.
// Slashes split the number in angle brackets, which keeps each directory of a file system small.

namespace rwal {

struct ObjectName {
  LogId log_id;
  Lsn first_lsn;  ///< `last_lsn + 1` if the object holds only control records.
  Lsn last_lsn;
  BatchIndex first_batch_index;
  BatchIndex last_batch_index;

  friend bool operator==(const ObjectName&, const ObjectName&) = default;
};

/// Returns true if `start` selects a batch before the first one of the object.
bool is_before_object(const ReadStart& start, const ObjectName& name);

/// `bytes` start with the encoding of `header`.
Result<void> store_object(ObjectStore& store, const ObjectHeader& header, std::string_view bytes);
/// Must follow the index entry of the preceding object, so that an interrupted upload leaves no gap in the
/// index. `rwal restore` would take such a gap for discarded commits, and continue after it.
Result<void> store_index_entry(ObjectStore& store, const ObjectHeader& header);

/// Returns an object that holds `start`, or else the first object after it. Of several that hold it, returns
/// the one that ends first, and of those the longest.
Result<std::optional<ObjectName>> find_object(ObjectStore& store, LogId log_id, const ReadStart& start);

/// Fails with kCorruption if the object is missing, or its header does not match `name`.
Result<ObjectHeader> read_object_header(ObjectStore& store, const ObjectName& name);
/// Fails with kCorruption unless the object has the size that `header` implies.
Result<void> check_object_size(ObjectStore& store, const ObjectHeader& header);
/// Downloads and verifies the batches of one chunk.
Result<std::vector<Batch>> read_object_chunk(ObjectStore& store, const ObjectHeader& header,
                                             size_t chunk_index);

}  // namespace rwal
