#pragma once

#include <functional>
#include <memory>

#include "node/volume_port.h"

// Everything that a `Node` asks of the outside. No method blocks or calls back. A result reaches its replica
// through `Node::wake_replica`.

namespace rwal {

/// The replica of the log that `rwal init` created.
inline constexpr ReplicaId kInitialReplicaId = 1;

/// The epoch records of all catalog logs.
class MetadataProvider {
 public:
  virtual ~MetadataProvider() = default;
  /// The node destroys the port after its replica, possibly while requests are in progress.
  virtual std::unique_ptr<MetadataPort> open_port(ReplicaId replica, const ReplicaOptions& options) = 0;
  /// Ends a group of events. The requests of all ports since the last call may share a request to etcd.
  virtual void dispatch_requests() = 0;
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

  // The ports of the initial log.
  DiskPort& initial_storage;
  MetadataPort& initial_metadata;
  ArchivePort* initial_archive = nullptr;  ///< Null without `archive_url`.

  // The ports of catalog logs. Without `volume` and `metadata`, the node hosts only the initial log.
  VolumePort* volume = nullptr;
  MetadataProvider* metadata = nullptr;
  ArchiveProvider* archive = nullptr;  ///< Null without `archive_url`.
};

}  // namespace rwal
