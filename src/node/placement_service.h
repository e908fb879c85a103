#pragma once

#include "node/catalog_tracker.h"
#include "node/replica_launcher.h"
#include "node/role_balancer.h"
#include "node/traffic_collector.h"
#include "placement/controller.h"
#include "placement/load_model.h"

namespace rwal {

/// A node's part in moving replicas. It ends each move to this node once the replica is synchronized,
/// acknowledges tombstones, restores the preferred roles of its logs, and runs the controller while this node
/// is elected.
///
/// The elected node is the first active one that reaches a quorum. Each change is a compare-and-swap, so
/// a second controller is harmless, and a successor needs no state.
class PlacementService final : public NodeService {
 public:
  PlacementService(const NodeContext& context, const ClusterOptions& options, CatalogTracker& tracker,
                   ReplicaLauncher& launcher)
      : context_(context), options_(options), tracker_(tracker), launcher_(launcher) {}

  // It has no connections.
  [[nodiscard]] bool accepts_hello(const Message& /*hello*/) const override { return false; }
  void handle_message(ConnectionId /*connection*/, Message /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}

  /// `log_names` differ between `previous` and `NodeContext::catalog`.
  void handle_changed_logs(const Catalog& previous, std::span<const std::string> log_names);
  /// etcd has answered the replica, which precedes each of its activations.
  void handle_record_result(ReplicaId id) { roles_.request_check(id); }
  void advance() override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  [[nodiscard]] ControllerInput observe_nodes();
  /// Returns true if this node has only just started, or learned of another. Call `observe_nodes` first.
  [[nodiscard]] bool awaits_first_heartbeat() const;

 private:
  /// When this node last received a heartbeat of another, or else first learned of it.
  struct Contact {
    TimePoint time;
    bool has_heartbeat = false;
  };

  /// Returns the controller's part of a change of the catalog, or nothing if it has no new input.
  CatalogChange create_controller_step();
  [[nodiscard]] bool has_catalog() const {
    return context_.environment.catalog != nullptr && context_.catalog->generation > 0;
  }
  [[nodiscard]] bool is_elected(const ControllerInput& input) const;
  [[nodiscard]] std::map<std::string, LogId> list_synchronized_targets() const;
  [[nodiscard]] std::vector<LogId> list_applied_tombstones() const;

  const NodeContext& context_;
  const ClusterOptions& options_;
  CatalogTracker& tracker_;
  ReplicaLauncher& launcher_;
  RoleBalancer roles_{context_};
  TimePoint role_time_;
  std::map<std::string, Contact> contacts_;
  std::map<std::string, LogId> incoming_logs_;  ///< Those with a move to this node, by name.
  std::map<std::string, int64_t> move_counts_;  ///< By target.
  TimePoint evaluation_time_;
  TimePoint change_time_;  ///< Of this node's last request for a change.
  TimePoint min_change_time_;
  bool is_change_pending_ = false;
  TrafficCollector traffic_{context_, options_};
  /// Null unless this node is elected. Only the changes of the catalog use it, on their thread.
  std::shared_ptr<LoadModel> load_model_;
  /// The arguments of the last run of the controller.
  std::optional<ControllerInput> planned_input_;
  uint64_t planned_generation_ = 0;
};

}  // namespace rwal
