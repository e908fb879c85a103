#pragma once

#include <functional>
#include <memory>

#include "node/catalog_port.h"
#include "node/volume_port.h"

// Everything that a `Node` asks of the outside. No method blocks or calls back. A result reaches its replica
// through `Node::wake_replica`.

namespace rwal {

/// The replica of the log that `rwal init` created.
inline constexpr ReplicaId kInitialReplicaId = 1;

/// A lane runs one request to etcd at a time. All epoch changes use the lanes below this one, which only
/// those of heavy logs use.
inline constexpr size_t kHeavyLogLane = 4;
/// For the background checks, which therefore delay no epoch change.
inline constexpr size_t kRecordCheckLane = kHeavyLogLane + 1;
inline constexpr size_t kRecordLaneCount = kRecordCheckLane + 1;

/// The epoch records of all logs. Each request ends within a timeout.
class RecordStorePort {
 public:
  virtual ~RecordStorePort() = default;
  /// At most `kMaxRecordOperationCount`, on distinct records. After an error, a swap may still happen.
  /// `MetadataBatcher::handle_results`.
  virtual void execute_operations(size_t lane, std::vector<RecordOperation> operations) = 0;
  /// Uses `kRecordCheckLane`. `MetadataBatcher::handle_poll_result`.
  virtual void poll_records(RecordPoll poll) = 0;
  /// Requires an archive. `Replica::handle_archive_mark_result`.
  virtual void read_archive_mark(ReplicaId replica, LogId log_id) = 0;
};

/// The archives of all catalog logs.
class ArchiveProvider {
 public:
  virtual ~ArchiveProvider() = default;
  /// The node destroys the port after its replica, possibly while jobs are in progress.
  virtual std::unique_ptr<ArchivePort> open_port(ReplicaId replica, const ReplicaOptions& options) = 0;
};

struct NodeEnvironment {
  Network& network;
  ReplicaObserver& observer;
  /// Returns Unix time minus `TimePoint::time_since_epoch()`. The clock can step, so each tick uses it.
  std::function<Duration()> read_unix_time_offset;
  /// Returns for how long the busiest thread that handles commits has worked since the last call.
  std::function<Duration()> take_busy_time = [] { return Duration{}; };
  RecordStorePort& records;

  // The ports of the initial log.
  DiskPort& initial_storage;
  ArchivePort* initial_archive = nullptr;  ///< Null without `archive_url`.

  // The ports of catalog logs. Without `volume`, the node hosts only the initial log.
  VolumePort* volume = nullptr;
  ArchiveProvider* archive = nullptr;  ///< Null without `archive_url`.
  CatalogPort* catalog = nullptr;      ///< Without it, only `Node::handle_catalog` changes the catalog.
};

}  // namespace rwal
