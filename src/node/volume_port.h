#pragma once

#include <functional>

#include "placement/catalog.h"
#include "replica/log/environment.h"

namespace rwal {

/// Identifies one `Replica` object of a node. Nonzero and never reused in a process, so the result of an
/// operation cannot reach a later replica of the same log.
using ReplicaId = uint64_t;

/// Small values that a node keeps beside its stores, by key. An empty value removes its key.
using NodeProperties = std::map<std::string, std::string>;

/// What the volume held when the node started.
struct VolumeContents {
  std::vector<CatalogLog> logs;
  NodeProperties properties;
};

/// The stores of all replicas in a node's volume. No method blocks or calls back.
class VolumePort {
 public:
  /// Runs in a later round, when the change is durable or has failed.
  using Completion = std::function<void(const Result<void>&)>;

  virtual ~VolumePort() = default;
  /// Returns the port of a new replica. It is valid until `close_store`, and usable once the store is open.
  virtual DiskPort& add_store(ReplicaId replica) = 0;
  /// Creates the store of `log.log_id`, or recovers it into `handler`, possibly on another thread.
  /// `Node::handle_store_opened`. Until then the replica gets no event and is not destroyed.
  virtual void open_store(ReplicaId replica, const CatalogLog& log, RecoveryHandler& handler) = 0;
  /// Replaces the stored entry and the budget of an open store.
  virtual void update_store(ReplicaId replica, const CatalogLog& log) = 0;
  /// Keeps the data. Commands that are not yet durable may or may not take effect.
  virtual void close_store(ReplicaId replica) = 0;
  /// Deletes the store of `log_id`, which is closed or missing, and atomically saves `properties`.
  virtual void delete_store(LogId log_id, NodeProperties properties, Completion handle_result) = 0;
  /// Creates the volume if it is missing, after which release 0.4 refuses the directory.
  virtual void save_properties(NodeProperties properties, Completion handle_result) = 0;
  [[nodiscard]] virtual const VolumeContents& get_initial_contents() const = 0;
  /// Ends a group of events. The commands that all replicas have submitted since the last call share a flush.
  virtual void dispatch_commands() = 0;
};

}  // namespace rwal
