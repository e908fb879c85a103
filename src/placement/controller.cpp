#include "placement/controller.h"

#include <algorithm>

#include "placement/traffic_planner.h"

namespace rwal {
namespace {

bool is_draining(const Catalog& catalog, const std::string& node) {
  const auto entry = catalog.nodes.find(node);
  return entry != catalog.nodes.end() && entry->second.state == NodeState::kDraining;
}

bool is_urgent(MoveReason reason) {
  return reason == MoveReason::kReplacement || reason == MoveReason::kDrain;
}

bool is_move_obsolete(const Catalog& catalog, const ReplicaMove& move, const ControllerInput& input) {
  const std::set<std::string>& unreachable = input.limits.unreachable_nodes;
  if (unreachable.contains(move.target) || is_draining(catalog, move.target)) return true;
  if (!is_urgent(move.reason) || move.source.empty() || is_draining(catalog, move.source)) return false;
  return move.reason == MoveReason::kDrain ? !input.lost_nodes.contains(move.source)
                                           : !unreachable.contains(move.source);
}

class MovePlanner {
 public:
  MovePlanner(Catalog& catalog, const ControllerInput& input, const ClusterLoad& load)
      : catalog_(catalog), input_(input), load_(load), placer_(catalog, input.limits, load) {
    for (auto& [log_name, log] : catalog.logs) {
      if (log.is_stopped()) continue;
      if (log.move) {
        count_move(log);
      } else {
        logs_.push_back(&log);
      }
    }
    // Identifiers are random, so each kind of log and each role gets its share of the moves.
    std::ranges::sort(logs_, {}, &CatalogLog::log_id);
    // Heavy logs take the longest, and the others even out what those leave.
    const auto light_logs = std::ranges::stable_partition(
        logs_, [&](const CatalogLog* log) { return placer_.get_heavy_rate(*log) > 0; });
    std::ranges::stable_sort(logs_.begin(), light_logs.begin(), std::greater(),
                             [&](const CatalogLog* log) { return placer_.get_heavy_rate(*log); });
  }

  void replace_lost_replicas() {
    for (CatalogLog* log : logs_) {
      for (const std::string& node : log->replicas) {
        const bool is_lost =
            input_.lost_nodes.contains(node) || (is_draining(catalog_, node) && !is_reachable(node));
        if (is_lost && start_move(*log, node, placer_.select_target(*log, node), MoveReason::kReplacement))
          break;
      }
      if (!log->move && log->replicas.size() < kReplicaCount)
        start_move(*log, "", placer_.select_target(*log, ""), MoveReason::kReplacement);
    }
  }

  void drain_nodes() {
    for (CatalogLog* log : logs_) {
      for (const std::string& node : log->replicas) {
        if (log->move || !is_draining(catalog_, node)) continue;
        if (start_move(*log, node, placer_.select_target(*log, node), MoveReason::kDrain)) break;
      }
    }
  }

  /// Moves heavy logs off the busiest nodes.
  void balance_traffic() {
    for (const auto& [log_name, source, target] : plan_traffic_moves(catalog_, placer_, load_)) {
      // A later move of a log may depend on an earlier one.
      CatalogLog& log = catalog_.logs.at(log_name);
      if (is_movable(log) && placer_.can_move(log, source, target))
        start_move(log, source, target, get_balance_reason());
    }
  }

  /// Moves a replica if that gives its log another rack or its `primary_rack`, or evens out two nodes.
  void balance_nodes() {
    // The nodes that give no replica, until the next move. Most runs find no move, and visit each node once.
    std::set<std::string> skipped_nodes;
    const auto is_source = [&](const std::string& node) {
      if (skipped_nodes.contains(node)) return false;
      return placer_.is_overloaded(node) || !skipped_nodes.insert(node).second;
    };
    for (CatalogLog* log : logs_) {
      if (!is_movable(*log)) continue;
      const bool is_misplaced = placer_.is_misplaced(*log);
      const bool moves_members = load_.balancing == TrafficBalancing::kAllReplicas ||
                                 load_.get_log_load(log->log_id).batches_per_second == 0;
      for (const std::string& source : log->replicas) {
        const bool may_move =
            moves_members || (source != log->replicas.at(0) && source != log->replicas.at(1));
        if (!is_misplaced && !(may_move && is_source(source))) continue;
        const std::optional<std::string> target = placer_.select_target(*log, source);
        if (target && placer_.is_improvement(*log, source, *target) &&
            start_move(*log, source, target, get_balance_reason())) {
          skipped_nodes.clear();
          break;
        }
      }
    }
  }

  /// Returns true if a replica waits for a move that is more urgent than balancing.
  [[nodiscard]] bool has_urgent_move() const { return has_urgent_move_; }

 private:
  [[nodiscard]] bool is_reachable(const std::string& node) const {
    return !input_.limits.unreachable_nodes.contains(node);
  }

  [[nodiscard]] MoveReason get_balance_reason() const {
    return load_.balancing == TrafficBalancing::kAllReplicas ? MoveReason::kBalance
                                                             : MoveReason::kBackgroundBalance;
  }

  [[nodiscard]] bool is_movable(const CatalogLog& log) const {
    return !log.move && std::ranges::all_of(log.replicas, std::bind_front(&MovePlanner::is_reachable, this));
  }

  /// Such a log accepts no commits. Its move may never end, and must then not hold up those of other logs.
  [[nodiscard]] bool is_unavailable(const CatalogLog& log) const {
    return std::ranges::count_if(log.replicas, [&](const std::string& node) {
             return is_reachable(node) && (!log.move || node != log.move->target);
           }) < 2;
  }

  void count_move(const CatalogLog& log) {
    if (is_unavailable(log)) return;
    ++target_move_counts_[log.move->target];
    ++source_move_counts_[log.move->source];
    if (placer_.get_heavy_rate(log) > 0) ++heavy_move_counts_[log.move->target];
    has_urgent_move_ |= is_urgent(log.move->reason);
  }

  /// A busy target is not replaced by a worse one, because its log would then move twice.
  bool start_move(CatalogLog& log, const std::string& source, const std::optional<std::string>& target,
                  MoveReason reason) {
    if (!target) return false;
    const bool lacks_heavy_slot =
        placer_.get_heavy_rate(log) > 0 && heavy_move_counts_[*target] >= kMaxHeavyMovesPerTarget;
    if (!is_unavailable(log) && (lacks_heavy_slot || target_move_counts_[*target] >= kMaxMovesPerTarget ||
                                 source_move_counts_[source] >= kMaxMovesPerSource)) {
      has_urgent_move_ |= is_urgent(reason);
      return false;
    }
    log.move = {source, *target, reason};
    placer_.count_move(log, *log.move);
    log.replicas.push_back(*target);
    count_move(log);
    return true;
  }

  Catalog& catalog_;
  const ControllerInput& input_;
  const ClusterLoad& load_;
  ReplicaPlacer placer_;
  std::vector<CatalogLog*> logs_;  ///< Those that had no move.
  std::map<std::string, size_t> target_move_counts_;
  std::map<std::string, size_t> source_move_counts_;
  std::map<std::string, size_t> heavy_move_counts_;  ///< By target.
  bool has_urgent_move_ = false;
};

}  // namespace

void plan_moves(Catalog& catalog, const ControllerInput& input, const ClusterLoad& load) {
  for (auto& [log_name, log] : catalog.logs) {
    if (!log.move || !is_move_obsolete(catalog, *log.move, input)) continue;
    std::erase(log.replicas, log.move->target);
    std::erase(log.stopped_nodes, log.move->target);
    log.move.reset();
  }
  MovePlanner planner(catalog, input, load);
  planner.replace_lost_replicas();
  planner.drain_nodes();
  if (planner.has_urgent_move()) return;
  planner.balance_traffic();
  planner.balance_nodes();
}

void finish_move(CatalogLog& log, const std::string& target) {
  if (!log.move || log.move->target != target) return;
  log.replicas = log.list_final_replicas();
  // Only a running replica can delete itself, and a later one on that node must start.
  std::erase(log.stopped_nodes, log.move->source);
  log.move.reset();
}

}  // namespace rwal
