#include "node/role_balancer.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kMinStableDuration = std::chrono::seconds(10);
constexpr Duration kMinRoleRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRoleDelay = std::chrono::minutes(10);
constexpr Duration kReassignmentTimeout = std::chrono::minutes(1);
/// For this long, a log lacks its preferred pair only because that is new.
constexpr Duration kReassignmentDuration = std::chrono::seconds(2);
constexpr size_t kMaxToleratedLogCount = 2;
constexpr size_t kMaxRestorationsPerCall = 4;
constexpr Duration kRoleCheckInterval = std::chrono::milliseconds(250);
/// While roles are changing.
constexpr Duration kRoleStepDelay = std::chrono::milliseconds(50);

Epoch get_active_epoch(const HostedReplica& hosted) {
  return hosted.get_replica().get_removal_state().known_epochs.active_epoch;
}

}  // namespace

void RoleBalancer::Delay::restart_delay(TimePoint now, Duration min_duration) {
  duration =
      now - end_time > kMaxRoleDelay ? min_duration : std::clamp(2 * duration, min_duration, kMaxRoleDelay);
  end_time = now + duration;
}

bool RoleBalancer::handle_changed_log(const CatalogLog& before, const CatalogLog& log) {
  const HostedReplica* hosted = context_.replicas.find_by_name(log.log_name);
  if (hosted != nullptr) request_check(hosted->get_id());
  if (before.log_id != log.log_id || log.replicas.size() < 2 || before.replicas.size() < 2 ||
      std::equal(log.replicas.begin(), log.replicas.begin() + 2, before.replicas.begin()) ||
      (!before.has_replica(context_.options.node) && !log.has_replica(context_.options.node)))
    return false;
  retry_delays_.erase(log.log_id);
  reassignments_[log.log_id] = {
      context_.now, hosted != nullptr && hosted->is_started() ? get_active_epoch(*hosted) : Epoch{},
      before.move ? before.move->target : ""};
  return true;
}

Duration RoleBalancer::restore_roles() {
  std::erase_if(reassignments_,
                [&](const auto& entry) { return context_.now - entry.second.time > kReassignmentTimeout; });
  update_sessions();
  std::erase_if(retry_delays_,
                [&](const auto& entry) { return context_.now - entry.second.end_time > kMaxRoleDelay; });
  std::vector<std::pair<HostedReplica*, const CatalogLog*>> displaced;
  const std::map<LogId, Epoch> previous_epochs = std::exchange(displaced_epochs_, {});
  for (const ReplicaId id : std::exchange(candidate_ids_, {})) {
    HostedReplica* hosted = context_.replicas.find_replica(id);
    const CatalogLog* log = hosted != nullptr ? find_displaced_log(*hosted) : nullptr;
    if (log == nullptr) continue;
    request_check(id);
    displaced.emplace_back(hosted, log);
    const Epoch epoch = get_active_epoch(*hosted);
    displaced_epochs_[log->log_id] = epoch;
    // With two more epochs, the log has had its preferred pair since the last call, and has lost it again.
    const auto previous = previous_epochs.find(log->log_id);
    if (previous == previous_epochs.end() || epoch > previous->second + 1) record_displacement(*hosted, *log);
  }
  std::erase_if(displaced, [&](const auto& entry) {
    const auto& [hosted, log] = entry;
    return !may_take_role(*hosted, log->replicas[0]) || !may_take_role(*hosted, log->replicas[1]);
  });
  is_restoring_ = displaced.size() > (is_restoring_ ? 0 : kMaxToleratedLogCount);
  size_t restoration_count = 0;
  for (const auto& [hosted, log] : displaced) {
    const bool lacks_rack =
        !log->settings.primary_rack.empty() && log->settings.primary_rack != context_.options.rack;
    if (!is_restoring_ && !lacks_rack && !reassignments_.contains(log->log_id)) continue;
    Delay& delay = retry_delays_[log->log_id];
    if (context_.now < delay.end_time) continue;
    // The failover policy may know better, and then must not be overruled again and again.
    delay.restart_delay(context_.now, kMinRoleRetryDelay);
    std::ignore = context_.replicas.request_tick(*hosted).restore_preferred_pair();
    if (++restoration_count == kMaxRestorationsPerCall) break;
  }
  const bool has_recent_reassignment = std::ranges::any_of(reassignments_, [&](const auto& entry) {
    return context_.now - entry.second.time < kReassignmentDuration;
  });
  return restoration_count > 0 || has_recent_reassignment ? kRoleStepDelay : kRoleCheckInterval;
}

void RoleBalancer::update_sessions() {
  const std::map<std::string, PeerNode>& peers = context_.replicas.get_health().peers;
  std::erase_if(sessions_, [&](const auto& entry) { return !peers.contains(entry.first); });
  for (const auto& [node, peer] : peers) {
    NodeSession& session = sessions_[node];
    const uint64_t session_id = peer.heartbeat.disk.is_stalled ? 0 : peer.session_id;
    if (std::exchange(session.session_id, session_id) != session_id && session_id != 0)
      session.delay.restart_delay(context_.now, kMinStableDuration);
  }
}

bool RoleBalancer::may_take_role(const HostedReplica& hosted, const std::string& node) const {
  if (node == context_.options.node) return true;
  if (const auto loss = role_loss_delays_.find(node);
      loss != role_loss_delays_.end() && context_.now < loss->second.end_time)
    return false;
  // The target of a move has just copied the log, and the source must leave anyway.
  if (const auto reassignment = reassignments_.find(hosted.get_log_id());
      reassignment != reassignments_.end() && !reassignment->second.move_target.empty() &&
      (reassignment->second.move_target == node || hosted.get_replica().is_member(node)) &&
      context_.now - reassignment->second.time < kMinStableDuration)
    return true;
  const auto session = sessions_.find(node);
  return session != sessions_.end() && session->second.session_id != 0 &&
         context_.now >= session->second.delay.end_time;
}

const CatalogLog* RoleBalancer::find_displaced_log(const HostedReplica& hosted) const {
  if (!hosted.is_started() || hosted.get_replica().get_role() != Role::kPrimary) return nullptr;
  const CatalogLog* log = context_.catalog->find_log(hosted.get_log_name(), hosted.get_log_id());
  if (log == nullptr || log->replicas.size() < (log->move ? 3 : 2)) return nullptr;
  // The source of a move gets no role that it would soon have to hand over.
  if (log->move && !hosted.get_replica().is_member(log->move->source) &&
      (log->move->source == log->replicas[0] || log->move->source == log->replicas[1]))
    return nullptr;
  const bool has_preferred_pair =
      log->replicas[0] == context_.options.node && hosted.get_replica().is_member(log->replicas[1]);
  return has_preferred_pair ? nullptr : log;
}

void RoleBalancer::record_displacement(const HostedReplica& hosted, const CatalogLog& log) {
  // A new primary first becomes the standby.
  if (const auto reassignment = reassignments_.find(log.log_id);
      reassignment != reassignments_.end() &&
      (context_.now - reassignment->second.time < kReassignmentDuration ||
       get_active_epoch(hosted) <= reassignment->second.epoch + 1))
    return;
  const bool has_standby = hosted.get_replica().is_member(log.replicas[1]);
  Delay& delay = role_loss_delays_[log.replicas[has_standby ? 0 : 1]];
  // The logs of one fault leave its node one after another.
  if (context_.now < delay.end_time) {
    delay.end_time = context_.now + delay.duration;
  } else {
    delay.restart_delay(context_.now, kMinStableDuration);
  }
}

}  // namespace rwal
