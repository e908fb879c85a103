#include "node/placement_service.h"

#include <algorithm>

#include "placement/role_planner.h"

namespace rwal {
namespace {

constexpr Duration kPlacementInterval = std::chrono::milliseconds(250);
/// Between this node's changes of the catalog, each of which costs every node a read and two flushes.
constexpr Duration kMinChangeInterval = std::chrono::milliseconds(150);
/// While replicas move to this node.
constexpr Duration kMoveCheckInterval = std::chrono::milliseconds(50);
constexpr Duration kRoleRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kPlacementRetryDelay = std::chrono::seconds(1);
constexpr Duration kUnreachableSilence = std::chrono::seconds(1);

}  // namespace

void PlacementService::handle_changed_logs(const Catalog& previous, std::span<const std::string> log_names) {
  for (const std::string& log_name : log_names) {
    const auto before = previous.logs.find(log_name);
    const auto after = context_.catalog->logs.find(log_name);
    incoming_logs_.erase(log_name);
    if (before != previous.logs.end() && before->second.move &&
        --move_counts_[before->second.move->target] == 0)
      move_counts_.erase(before->second.move->target);
    if (after == context_.catalog->logs.end()) continue;
    const CatalogLog& log = after->second;
    if (log.move) ++move_counts_[log.move->target];
    if (log.move && log.move->target == context_.options.node) incoming_logs_[log_name] = log.log_id;
    if (before != previous.logs.end() && roles_.handle_changed_log(before->second, log))
      role_time_ = context_.now;
  }
  launcher_.get_catch_up_pacer().set_move_counts(move_counts_);
  evaluation_time_ = context_.now;
  // A busy node also waits after the changes of other nodes, but not indefinitely.
  if (context_.is_busy() && !is_change_pending_) {
    min_change_time_ = std::max(
        min_change_time_, std::min(context_.now + kMinChangeInterval, change_time_ + 4 * kMinChangeInterval));
  }
}

void PlacementService::advance() {
  if (const auto generation = launcher_.find_awaited_generation();
      generation && tracker_.has_quorum(*generation))
    launcher_.handle_replicated_generation(*generation);
  if (!has_catalog()) return;
  // A replica must know its new placement first.
  if (context_.now >= role_time_)
    role_time_ = context_.now + (launcher_.has_pending_logs() ? kRoleRetryDelay : roles_.restore_roles());
  if (is_change_pending_ || context_.now < evaluation_time_) return;
  evaluation_time_ = context_.now + (incoming_logs_.empty() ? kPlacementInterval : kMoveCheckInterval);
  if (context_.now < min_change_time_) {
    evaluation_time_ = min_change_time_;
    return;
  }
  CatalogChange controller_step = create_controller_step();
  // A node that is cut off must not change a catalog that may be an old one.
  if (!tracker_.has_quorum()) return;
  std::map<std::string, LogId> finished_logs = list_synchronized_targets();
  std::vector<LogId> deleted_ids = list_applied_tombstones();
  if (finished_logs.empty() && deleted_ids.empty() && !controller_step) return;

  is_change_pending_ = true;
  change_time_ = context_.now;
  min_change_time_ = context_.now + kMinChangeInterval;
  const auto change = [node = context_.options.node, finished_logs = std::move(finished_logs),
                       deleted_ids = std::move(deleted_ids),
                       controller_step = std::move(controller_step)](Catalog& catalog) -> Result<void> {
    for (const auto& [log_name, log_id] : finished_logs) {
      const auto log = catalog.logs.find(log_name);
      if (log != catalog.logs.end() && log->second.log_id == log_id) finish_move(log->second, node);
    }
    acknowledge_tombstones(catalog, node, deleted_ids);
    return controller_step ? controller_step(catalog) : Result<void>();
  };
  tracker_.change_catalog(change, [this](const Result<void>& result) {
    is_change_pending_ = false;
    if (result) return;
    planned_input_.reset();
    evaluation_time_ = context_.now + kPlacementRetryDelay;
  });
}

CatalogChange PlacementService::create_controller_step() {
  ControllerInput input = observe_nodes();
  if (!is_elected(input) || !tracker_.has_quorum()) {
    planned_input_.reset();
    load_model_.reset();
    traffic_.close_connections();
    return {};
  }
  std::optional<TrafficCollector::Reports> reports = traffic_.collect_reports();
  // The first reports show which nodes have space.
  if (!load_model_ && !reports) return {};
  if (!load_model_) load_model_ = std::make_shared<LoadModel>();
  const bool has_new_input = std::exchange(planned_input_, input) != input;
  const uint64_t generation = context_.catalog->generation;
  if (std::exchange(planned_generation_, generation) == generation && !has_new_input && !reports) return {};
  return [model = load_model_, now = context_.now, input = std::move(input),
          reports = std::make_shared<const std::optional<TrafficCollector::Reports>>(std::move(reports)),
          known_nodes = context_.catalog->nodes](Catalog& catalog) -> Result<void> {
    // `input` says nothing about a node that was added meanwhile.
    if (catalog.nodes != known_nodes) return {};
    if (*reports) model->record_reports(catalog, **reports, now);
    const ClusterLoad& load = model->compute_load(catalog, now);
    plan_roles(catalog, load, input.limits.unreachable_nodes);
    plan_moves(catalog, input, load);
    return {};
  };
}

TimePoint PlacementService::get_next_deadline() const {
  if (!has_catalog()) return TimePoint::max();
  return std::min(role_time_, is_change_pending_ ? TimePoint::max() : evaluation_time_);
}

ControllerInput PlacementService::observe_nodes() {
  const Duration max_silence = std::max(kUnreachableSilence, 2 * context_.options.failure_timeout);
  ControllerInput input{{options_.max_replicas_per_node}};
  std::erase_if(contacts_, [&](const auto& entry) { return !context_.catalog->nodes.contains(entry.first); });
  for (const auto& [node, entry] : context_.catalog->nodes) {
    if (node == context_.options.node) continue;
    Contact& contact = contacts_.try_emplace(node, Contact{context_.now}).first->second;
    if (const PeerNode* peer = context_.replicas.get_health().find_peer(node);
        peer != nullptr && peer->incarnation != 0)
      contact = {peer->heartbeat_time, /*has_heartbeat=*/true};
    const Duration silence = context_.now - contact.time;
    if (contact.has_heartbeat && silence < max_silence) continue;
    input.limits.unreachable_nodes.insert(node);
    if (silence >= std::max(max_silence, options_.replacement_delay)) input.lost_nodes.insert(node);
  }
  return input;
}

bool PlacementService::awaits_first_heartbeat() const {
  return std::ranges::any_of(contacts_, [&](const auto& entry) {
    return !entry.second.has_heartbeat && context_.now - entry.second.time < kUnreachableSilence;
  });
}

bool PlacementService::is_elected(const ControllerInput& input) const {
  if (awaits_first_heartbeat()) return false;
  const auto first = std::ranges::find_if(context_.catalog->nodes, [&](const auto& entry) {
    return entry.second.state == NodeState::kActive && !input.limits.unreachable_nodes.contains(entry.first);
  });
  return first != context_.catalog->nodes.end() && first->first == context_.options.node;
}

std::map<std::string, LogId> PlacementService::list_synchronized_targets() const {
  std::map<std::string, LogId> logs;
  for (const auto& [log_name, log_id] : incoming_logs_) {
    HostedReplica* hosted = context_.replicas.find_by_name(log_name);
    if (hosted != nullptr && hosted->is_started() && hosted->get_log_id() == log_id &&
        hosted->get_replica().is_synchronized() && context_.replicas.wake_replica(*hosted).is_synchronized())
      logs.emplace(log_name, log_id);
  }
  return logs;
}

std::vector<LogId> PlacementService::list_applied_tombstones() const {
  std::vector<LogId> log_ids;
  for (const auto& [log_id, nodes] : context_.catalog->tombstones) {
    if (std::ranges::count(nodes, context_.options.node) > 0 && !launcher_.may_have_data(log_id))
      log_ids.push_back(log_id);
  }
  return log_ids;
}

}  // namespace rwal
