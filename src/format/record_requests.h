#pragma once

#include "base/error.h"
#include "format/epoch_record.h"

// Requests for the epoch records of several logs. A `record_name` is the part of an etcd key after
// /rwal/logs/.

namespace rwal {

/// etcd's default `--max-txn-ops` is 128, and a nested transaction counts its own operations too.
inline constexpr size_t kMaxRecordOperationCount = 127;

struct RecordSwap {
  int64_t expected_revision = 0;
  EpochRecord record;
  /// If present, the stored value must be this one, and its revision is not compared. A revision that was
  /// read long ago identifies no value, because a restored or new etcd assigns it again.
  std::optional<EpochRecord> expected_record;
};

/// A linearizable read, after `swap` if there is one.
struct RecordOperation {
  std::string record_name;
  std::optional<RecordSwap> swap;
};

/// One for each operation. Each has the meaning of a separate request.
using RecordResults = std::vector<Result<MetadataReply>>;

/// The state of all records at one poll. The default precedes every change.
struct RecordCursor {
  int64_t revision = 0;  ///< Of the whole etcd.
  uint64_t record_count = 0;
};

struct RecordPoll {
  std::string record_name;             ///< The record that the poll returns.
  bool probes_write = false;           ///< The poll also fails if a swap would.
  std::optional<RecordCursor> cursor;  ///< If present, the poll lists the records that have changed since.
};

struct RecordChanges {
  Result<MetadataReply> reply;  ///< For `RecordPoll::record_name`.
  RecordCursor cursor;
  std::map<std::string, int64_t> revisions;  ///< Of the changed records, by `record_name`.
  /// Any record may have changed: one was deleted, etcd was restored, or the list would be too long.
  bool is_incomplete = false;
};

}  // namespace rwal
