#include "placement/controller.h"

#include <algorithm>

namespace rwal {
namespace {

bool is_draining(const Catalog& catalog, const std::string& node) {
  const auto entry = catalog.nodes.find(node);
  return entry != catalog.nodes.end() && entry->second.state == NodeState::kDraining;
}

bool is_move_obsolete(const Catalog& catalog, const ReplicaMove& move, const ControllerInput& input) {
  const std::set<std::string>& unreachable = input.limits.unreachable_nodes;
  if (unreachable.contains(move.target) || is_draining(catalog, move.target)) return true;
  if (move.reason == MoveReason::kBalance || move.source.empty() || is_draining(catalog, move.source))
    return false;
  return move.reason == MoveReason::kDrain ? !input.lost_nodes.contains(move.source)
                                           : !unreachable.contains(move.source);
}

class MovePlanner {
 public:
  MovePlanner(Catalog& catalog, const ControllerInput& input)
      : catalog_(catalog), input_(input), placer_(catalog, input.limits) {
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

  /// Moves a replica if that gives its log another rack or its `primary_rack`, or evens out two nodes.
  void balance_nodes() {
    for (CatalogLog* log : logs_) {
      if (log->move || !std::ranges::all_of(log->replicas, std::bind_front(&MovePlanner::is_reachable, this)))
        continue;
      const bool is_misplaced = placer_.is_misplaced(*log);
      for (const std::string& source : log->replicas) {
        if (!is_misplaced && !placer_.is_overloaded(source)) continue;
        const std::optional<std::string> target = placer_.select_target(*log, source);
        if (target && placer_.is_improvement(*log, source, *target) &&
            start_move(*log, source, target, MoveReason::kBalance))
          break;
      }
    }
  }

  /// Returns true if a replica waits for a move that is more urgent than balancing.
  [[nodiscard]] bool has_urgent_move() const { return has_urgent_move_; }

 private:
  [[nodiscard]] bool is_reachable(const std::string& node) const {
    return !input_.limits.unreachable_nodes.contains(node);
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
    has_urgent_move_ |= log.move->reason != MoveReason::kBalance;
  }

  /// A busy target is not replaced by a worse one, because its log would then move twice.
  bool start_move(CatalogLog& log, const std::string& source, const std::optional<std::string>& target,
                  MoveReason reason) {
    if (!target) return false;
    if (!is_unavailable(log) && (target_move_counts_[*target] >= kMaxMovesPerTarget ||
                                 source_move_counts_[source] >= kMaxMovesPerSource)) {
      has_urgent_move_ |= reason != MoveReason::kBalance;
      return false;
    }
    log.move = {source, *target, reason};
    placer_.count_move(*log.move);
    log.replicas.push_back(*target);
    count_move(log);
    return true;
  }

  Catalog& catalog_;
  const ControllerInput& input_;
  ReplicaPlacer placer_;
  std::vector<CatalogLog*> logs_;  ///< Those that had no move.
  std::map<std::string, size_t> target_move_counts_;
  std::map<std::string, size_t> source_move_counts_;
  bool has_urgent_move_ = false;
};

}  // namespace

void plan_moves(Catalog& catalog, const ControllerInput& input) {
  for (auto& [log_name, log] : catalog.logs) {
    if (!log.move || !is_move_obsolete(catalog, *log.move, input)) continue;
    std::erase(log.replicas, log.move->target);
    log.move.reset();
  }
  MovePlanner planner(catalog, input);
  planner.replace_lost_replicas();
  planner.drain_nodes();
  if (!planner.has_urgent_move()) planner.balance_nodes();
}

void finish_move(CatalogLog& log, const std::string& target) {
  if (!log.move || log.move->target != target) return;
  log.replicas = log.list_final_replicas();
  log.move.reset();
}

}  // namespace rwal
