#pragma once

#include "node/metadata_batcher.h"
#include "node/replica_table.h"

namespace rwal {

/// The parts of a `Node` that its services use.
struct NodeContext {
  const ReplicaOptions& options;  ///< Of the initial log, which include the node's own settings.
  const TimePoint& now;
  const NodeEnvironment& environment;
  ConnectionTable& connections;
  MetadataBatcher& metadata;
  ReplicaTable& replicas;
  const std::shared_ptr<const Catalog>& catalog;  ///< The latest one. Never null.
  const CertificateState& certificates;           ///< The latest one.

  [[nodiscard]] bool is_busy() const { return replicas.get_active_count() >= kMinBusyLogCount; }
};

/// Returns the nodes of `log.replicas` that `catalog` has.
inline std::vector<NodeAddress> list_replica_addresses(const Catalog& catalog, const CatalogLog& log) {
  std::vector<NodeAddress> addresses;
  for (const std::string& name : log.replicas) {
    if (const auto node = catalog.nodes.find(name); node != catalog.nodes.end())
      addresses.push_back({name, node->second.address});
  }
  return addresses;
}

/// A part of a node that is not a replica. It uses the network through an `OwnerNetwork` of its own.
class NodeService : public ConnectionOwner {
 public:
  /// Returns true to own the accepted connection whose first message is `hello`. `handle_message` then
  /// receives that message too.
  [[nodiscard]] virtual bool accepts_hello(const Message& hello) const = 0;
  /// `NodeContext::catalog` has changed.
  virtual void handle_catalog() {}
  /// `NodeContext::certificates` has been reloaded.
  virtual void handle_certificate_state() {}
  /// A hello names a log or a replica that `NodeContext::catalog` lacks, so etcd may have a newer catalog.
  virtual void handle_unknown_log() {}
  /// Runs in each round, after its events and before the replicas finish their groups. It may wake, add and
  /// remove replicas.
  virtual void advance() {}
  /// Runs in each round, after the replicas have finished their groups. It must not wake one.
  virtual void finish_events() {}
  /// The node runs a round by this time.
  [[nodiscard]] virtual TimePoint get_next_deadline() const { return TimePoint::max(); }
};

}  // namespace rwal
