#pragma once

#include <string>
#include <variant>
#include <vector>

#include "format/archive_records.h"
#include "format/engine_records.h"
#include "format/epoch_record.h"
#include "format/format_version.h"
#include "format/request_record.h"

// Control records travel in batches and consume no lsn. record_schema.h has their encoding.

namespace rwal {

/// The only entry of the first batch of an epoch.
struct EpochStartRecord {
  LogId log_id;
  std::string primary;
  std::vector<std::string> standbys;
  Duration unix_time{};
  std::string cause;
  AddressMap addresses;  ///< Of all nodes that the primary knew.
  /// Those of the etcd record that no earlier record of the log names.
  std::vector<RelatedBranch> related_branches;
};

/// Which certificates, other than those of the role `admin`, may take a writer name from its owner.
enum class WriterSharing : uint8_t {
  kNone,
  kInstances,  ///< Those that request the lease. The rule of release 0.4, for the engines that it has run.
  kAll,        ///< The rule of release 0.3, for the names that it has created.
};

/// The client that last opened a writer name.
struct WriterOwner {
  /// Empty if only an `admin` has opened the name, other than as an instance of an engine.
  std::string certificate_name;
  WriterSharing sharing = WriterSharing::kNone;
  std::string client_digest{};  ///< Identifies the `Client`. Empty for release 0.2.
};

/// Starts a generation: a dense run of sequences, from 1, that one writer sends over one connection.
struct WriterOpenRecord {
  uint64_t writer_id = 0;
  uint64_t generation = 0;           ///< Unique in the log.
  uint64_t previous_generation = 0;  ///< Closed by this record, if nonzero.
  /// If not empty, `writer_id` holds this name, and all generations of another holder are closed.
  std::string name;
  uint64_t open_token = 0;
  std::optional<Duration> lease_timeout{};  ///< Of the holder, for later primaries.
  std::optional<PrefixPeriod> period{};     ///< Replaces an `EnginePrefixRecord` in format 2.
  std::optional<WriterOwner> owner{};       ///< Of `name`.
};

struct WriterCloseRecord {
  uint64_t generation = 0;
  bool is_forgotten = false;  ///< Also removes the generation from the writer table.
};

struct CheckpointRecord {
  std::string consumer;
  Lsn lsn;
  std::optional<SkippedRange> skipped_range{};  ///< Of an engine's consumer. It ends at `lsn`.
  std::optional<std::string> engine{};          ///< Replaces an `EngineConsumerRecord` in format 2.
};

struct ConsumerRemovalRecord {
  std::string consumer;
  /// Set in an eviction, which fails unless the consumer is at this lsn and its engine has one above it.
  std::optional<Lsn> stalled_lsn{};
};

/// Allows every node to recycle the log through `end`.
struct TrimRecord {
  LogPosition end;
  /// Of the batch that ends at `end`, if the trim leaves a gap in the archive. Release 0.3 omits it.
  std::optional<Duration> unix_time;
};

/// While enabled, consumers release commits that are not archived.
struct ArchiveOverrideRecord {
  bool is_enabled = false;
  std::string reason;
};

/// Adds, readdresses or removes a node.
struct NodeRecord {
  std::string node;
  std::string address;
  bool is_removed = false;
};

/// The batch with this record may have a lower time than its predecessor.
struct TimeResetRecord {
  std::string reason;
};

/// Deletes the record of a removed node.
struct NodePurgeRecord {
  std::string node;
};

/// Who may advance a consumer, besides an admin. If both names are empty, any client may.
struct ConsumerOwner {
  std::string certificate_name;
  std::string writer_name;

  friend bool operator==(const ConsumerOwner&, const ConsumerOwner&) = default;
};

struct ConsumerOwnerRecord {
  std::string consumer;
  ConsumerOwner owner;
};

/// Deletes a writer name, and closes all generations of its holder.
struct WriterRemovalRecord {
  std::string name;
};

/// The primary starts a switchover to `node` once this record is committed.
struct SwitchoverRecord {
  std::string node;
};

/// Later entries may use the features of `format_version`. A release that lacks them refuses this record.
struct FormatVersionRecord {
  uint32_t format_version = kMinFormatVersion;
};

/// No commit follows in the log `log_id`, which `rwal log delete` is about to delete. A copy has another id.
struct SealRecord {
  LogId log_id;
  Lsn last_lsn;
};

using ControlRecord = std::variant<EpochStartRecord, WriterOpenRecord, WriterCloseRecord, CheckpointRecord,
                                   ConsumerRemovalRecord, TrimRecord, ArchiveRecord, ArchiveOverrideRecord,
                                   NodeRecord, TimeResetRecord, RelatedBranch, RequestRecord, NodePurgeRecord,
                                   ConsumerOwnerRecord, WriterRemovalRecord, SwitchoverRecord,
                                   ArchiveRewindRecord, LegacyDigestRecord, ArchiveExpiryRecord,
                                   FormatVersionRecord, EnginePrefixRecord, EngineConsumerRecord, SealRecord>;

struct EpochHistoryEntry {
  Epoch epoch;
  BatchIndex start_batch_index;
  Lsn first_lsn;
  EpochStartRecord start;
};

}  // namespace rwal
