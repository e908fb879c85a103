#pragma once

#include "placement/catalog.h"
#include "replica/log/environment.h"

namespace rwal {

/// Identifies one `Replica` object of a node. Nonzero and never reused in a process, so the result of an
/// operation cannot reach a later replica of the same log.
using ReplicaId = uint64_t;

struct StoreRequest {
  CatalogLog log;  ///< The volume stores this entry with the replica.
  SpaceReserve reserve;
};

struct OpenedStore {
  StorageState state;
  std::optional<TailDamage> tail_damage;
};

/// The stores of all replicas in a node's volume. No method blocks or calls back.
class VolumePort {
 public:
  virtual ~VolumePort() = default;
  /// Returns the port of a new replica. It is valid until `close_store`, and usable once the store is open.
  virtual DiskPort& add_store(ReplicaId replica) = 0;
  /// Creates the store of `request.log.log_id`, or recovers it into `handler`, possibly on another thread.
  /// `Node::handle_store_opened`. Until then the replica gets no event and is not destroyed.
  virtual void open_store(ReplicaId replica, StoreRequest request, RecoveryHandler& handler) = 0;
  /// Keeps the data. Commands that are not yet durable may or may not take effect.
  virtual void close_store(ReplicaId replica) = 0;
  /// Ends a group of events. The commands that all replicas have submitted since the last call share a flush.
  virtual void dispatch_commands() = 0;
};

}  // namespace rwal
