#include "replica/failover/failover_policy.h"

#include <algorithm>

#include "replica/failover/diagnosis.h"
#include "replica/failover/latency_window.h"

namespace rwal {
namespace {

constexpr Duration kHandoverTimeout = std::chrono::seconds(5);
/// A queue that outlasts an epoch change by this much is an overload.
constexpr Duration kBacklogDuration = std::chrono::seconds(1);
/// Most peaks of load end within this time, and the next pair would probably suffer from them too.
constexpr Duration kDoubtfulSymptomDelay = std::chrono::seconds(30);
/// No role returns for this long after a suspicion, a stall or a congestion. Recurring stalls are evident by
/// then.
constexpr Duration kRecoveryDuration = std::chrono::seconds(5);
/// Loaded links of shared networks queue for this long, and an idle alternative always looks better.
constexpr Duration kMaxShortQueueDelay = std::chrono::milliseconds(30);
constexpr Duration kWarmUpDuration = std::chrono::seconds(10);

}  // namespace

void FailoverPolicy::evaluate(const ClusterView& view) {
  const NodeView& self = view.get_self();
  const Role role = self.state.role;
  can_exit_ = shutdown_deadline_ && (now_ >= *shutdown_deadline_ || !is_handover_pending(view));
  if (role == Role::kStarting) return;
  record_progress(self);
  if (now_ >= switchover_deadline_ || (role != Role::kPrimary && role != Role::kCandidate)) {
    switchover_target_.clear();
    restores_preferred_pair_ = false;
  }
  const std::optional<NodePair> members = view.find_members();
  const LinkLoad link_load = members ? throughput_.classify_link_load(*members) : LinkLoad::kLight;
  feed_policy_.evaluate(view, link_load);
  update_acknowledgment_time(view);
  // After a timeout the delay starts again, so that the other candidate can go first.
  const uint64_t timeout_count = count_timeouts(self);
  if (std::exchange(timeout_count_, timeout_count) < timeout_count) backoff_.restart_delays();

  std::vector<Symptom> symptoms = list_symptoms(view);
  if (members) {
    for (Symptom& symptom : symptoms) {
      if (is_symptom_doubtful(symptom.kind, *members, link_load))
        symptom.extra_delay += kDoubtfulSymptomDelay;
      if (symptom.kind == SymptomKind::kSlowDisk || symptom.kind == SymptomKind::kSlowLink)
        symptom.extra_delay +=
            std::clamp(50 * view.get_common_delay() - kSlowMemberDelay, Duration{}, 5 * kSlowMemberDelay);
    }
    record_trial(*members, symptoms);
  }
  backoff_.record_symptoms(membership_.active, symptoms);
  evaluate_link_change(view);
  plan_.reset();
  handover_.reset();
  has_remedy_ = std::ranges::any_of(
      symptoms, [](const Symptom& symptom) { return symptom.remedy && symptom.is_actionable; });
  if (role == Role::kCandidate) {
    if (const auto pair = select_pair(view, options_, {&self})) plan_ = {"", pair->standby->member};
    return;
  }
  for (const Symptom& symptom : symptoms) {
    if (symptom.remedy && symptom.is_actionable && backoff_.is_due(symptom))
      return apply_remedy(view, symptom, *symptom.remedy);
  }
}

void FailoverPolicy::record_progress(const NodeView& self) {
  if (!start_time_) {
    start_time_ = now_;
    has_restarted_ = self.state.log.end != LogPosition{};
  }
  if (const Epoch epoch = membership_.get_active_epoch(); std::exchange(active_epoch_, epoch) != epoch) {
    backlog_rate_ = throughput_.get_rate();
    backlog_end_time_ = now_ + kBacklogDuration;
  }
  throughput_.record_log_end(self.state.log.end.offset);
}

std::vector<Symptom> FailoverPolicy::list_symptoms(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const bool may_act = self.state.role != Role::kStopped && !view.has_foreign_epoch_change();
  const bool is_primary = self.state.role == Role::kPrimary;
  Diagnosis diagnosis(view, options_);
  diagnosis.check_members(feed_policy_);
  if (wait_time_ &&
      now_ - *wait_time_ >= get_symptom_rule(SymptomKind::kNoAcknowledgment, options_).backoff_step)
    diagnosis.add_missing_acknowledgment();
  if (!may_act || !is_primary) diagnosis.mark_as_observed();
  if (!may_act) return diagnosis.take_symptoms();

  const NodeView* primary = membership_.active ? view.find_node(membership_.active->primary.node) : nullptr;
  if (is_primary) {
    diagnosis.check_followers();
    // Since the request, the target may have restarted with another rack or an old log, or its disk may have
    // failed.
    if (!switchover_target_.empty() && view.find_members() &&
        check_switchover_target(view, switchover_target_))
      diagnosis.add_switchover(*view.find_node(switchover_target_));
    if (restores_preferred_pair_) {
      if (const Result<NodePair> pair = find_preferred_pair(view))
        diagnosis.add_placement_step(*pair, "preferred");
    }
    if (const auto pair = throughput_.find_faster_previous_pair(view); pair && view.find_members())
      diagnosis.add_placement_step(*pair, "faster previous");
  } else if (primary != nullptr && primary->state.fence_epoch == self.state.fence_epoch &&
             (primary->state.role == Role::kPrimary || primary->state.role == Role::kCandidate)) {
    diagnosis.check_primary(*primary);
  } else {
    diagnosis.check_succession(now_ - start_time_.value());
  }
  return diagnosis.take_symptoms();
}

bool FailoverPolicy::is_symptom_doubtful(SymptomKind kind, NodePair members, LinkLoad link_load) const {
  // Recovery, catch-ups and the growth of the volume load the disks and links after a restart.
  const bool is_warming_up = has_restarted_ && now_ - start_time_.value() < kWarmUpDuration;
  if (kind != SymptomKind::kSlowLink) return kind == SymptomKind::kSlowDisk && is_warming_up;
  const Duration delay = get_link_delay(*members.primary, *members.standby);
  // The minimum round trip does not depend on the load.
  const bool has_queue = delay > 2 * members.get_link().round_trip;
  return link_load == LinkLoad::kSaturated || (has_queue && (is_warming_up || delay < kMaxShortQueueDelay));
}

void FailoverPolicy::apply_remedy(const ClusterView& view, const Symptom& symptom, NodePair pair) {
  const NodeView& self = view.get_self();
  if (pair.primary == &self) {
    plan_ = {symptom.cause, pair.standby->member};
  } else if (view.is_continuous(*pair.primary)) {
    const bool names_standby = pair.standby != nullptr && view.are_connected(*pair.primary, *pair.standby);
    handover_ = {pair.primary->member.node, symptom.cause, names_standby ? pair.standby->member.node : ""};
  } else {
    // Two spares replace the members in two epochs.
    plan_ = {symptom.cause, (pair.primary->rack != self.rack ? pair.primary : pair.standby)->member};
  }
}

void FailoverPolicy::update_acknowledgment_time(const ClusterView& view) {
  const NodeView& self = view.get_self();
  const LogReport& log = self.state.log;
  const std::optional<NodePair> members = view.find_members();
  if (members) base_latency_ = estimate_commit_latency(*members, Evidence::kRoundTrip);
  // A wait for an unreachable standby or for this node's disk has another cause.
  const bool waits_for_standby = members && members->primary == &self && self.state.disk.is_responsive &&
                                 log.commit_batch_index < log.end.batch_index;
  if (std::exchange(commit_batch_index_, log.commit_batch_index) != log.commit_batch_index ||
      !waits_for_standby)
    wait_time_.reset();
  if (waits_for_standby && !wait_time_) wait_time_ = now_;
  if (wait_time_ && now_ - *wait_time_ >= options_.failure_timeout && members->standby->is_congested)
    view.record_congestion(now_);
}

void FailoverPolicy::record_trial(NodePair members, std::span<const Symptom> symptoms) {
  throughput_.record_members(members, std::ranges::any_of(symptoms, [](const Symptom& symptom) {
                               return symptom.remedy && (symptom.kind == SymptomKind::kSlowLink ||
                                                         symptom.kind == SymptomKind::kSlowDisk);
                             }));
}

void FailoverPolicy::evaluate_link_change(const ClusterView& view) {
  const std::optional<NodePair> members = view.find_members();
  if (!members) return;
  if (backoff_.get_duration(SymptomKind::kSlowLink, "") > Duration{}) {
    slow_link_members_ = {members->primary->member.node, members->standby->member.node};
    slow_link_time_ = inconclusive_time_ = now_;
  }
  // Given enough time, equally bad links would also differ for a whole window.
  if (now_ - slow_link_time_ > 4 * LatencyWindow::kLength) return;
  if (std::ranges::none_of(slow_link_members_, [&](const std::string& name) {
        const NodeView* node = view.find_node(name);
        return node != nullptr && !members->contains(*node) &&
               (has_slower_link({members->primary, node}, *members) ||
                has_slower_link({members->standby, node}, *members));
      })) {
    inconclusive_time_ = now_;
  } else if (now_ - inconclusive_time_ >= LatencyWindow::kLength) {
    backoff_.reset_factor(SymptomKind::kSlowLink);
  }
}

void FailoverPolicy::add_problems(std::vector<Problem>& problems) const {
  if (!membership_.active || membership_.active->primary != membership_.self) return;
  const SymptomKind kind = SymptomKind::kRecurringPauses;
  for (const std::string& node : {options_.node, membership_.active->get_standby().node}) {
    if (backoff_.get_duration(kind, node) < get_symptom_rule(kind, options_).delay) continue;
    problems.push_back({fmt::format("the process of {} pauses repeatedly, and commits wait for it", node),
                        "check its machine for a lack of CPU time or memory, and for a CPU quota",
                        "node_pauses"});
  }
}

Result<std::string> FailoverPolicy::select_switchover_target(const ClusterView& view,
                                                             const std::string& node) const {
  const std::string& name = node.empty() ? membership_.active->get_standby().node : node;
  if (name != options_.node) RWAL_RETURN_IF_ERROR(check_switchover_target(view, name));
  return name;
}

Result<void> FailoverPolicy::check_switchover_target(const ClusterView& view, const std::string& node) const {
  const NodeView* target = view.find_node(node);
  if (target != nullptr && target->state.disk.is_stalled)
    return make_error(ErrorCode::kInvalidArgument, "node={} has a stalled disk", node);
  if (target == nullptr || !view.meets_requirement(*target, MemberRequirement::kCaughtUp)) {
    return make_error(ErrorCode::kInvalidArgument, "node={:?} is not a connected, synchronized node", node);
  }
  if (target->rack == options_.rack) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} shares rack={} with the primary; switch over to the standby first", node,
                      target->rack);
  }
  if (target->state.disk.has_space) return {};
  const auto pair = select_pair(view, options_, {&view.get_self(), MemberRequirement::kHealthy});
  if (!pair) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "node={} lacks space, so node={} would replace it; free space in its file system", node,
                    pair->standby->member.node);
}

void FailoverPolicy::start_switchover(const std::string& target) {
  switchover_target_ = target;
  switchover_deadline_ = now_ + kHandoverTimeout;
}

Result<void> FailoverPolicy::restore_preferred_pair(const ClusterView& view) {
  RWAL_ASSIGN_OR_RETURN(const NodePair pair, find_preferred_pair(view));
  if (pair == view.find_members() || !switchover_target_.empty()) return {};
  restores_preferred_pair_ = true;
  switchover_deadline_ = now_ + kHandoverTimeout;
  return {};
}

Result<NodePair> FailoverPolicy::find_preferred_pair(const ClusterView& view) const {
  const std::optional<NodePair> members = view.find_members();
  if (!members || view.get_self().state.role != Role::kPrimary)
    return make_error(ErrorCode::kNotPrimary, "node={} is not a primary with a standby", options_.node);
  const NodeView* primary = view.find_node(options_.nodes.at(0).node);
  std::optional<NodePair> pair;
  if (primary != nullptr && view.meets_requirement(*primary, MemberRequirement::kHealthy)) {
    pair = select_pair(view, options_, {primary, MemberRequirement::kHealthy, [&](NodePair candidate) {
                                          return candidate.standby->member.node == options_.nodes.at(1).node;
                                        }});
  }
  const auto is_recent = [&](std::optional<TimePoint> time) {
    return time && now_ - *time < kRecoveryDuration;
  };
  const auto may_fail_again = [&](const NodeView& node) {
    return !members->contains(node) && is_recent(node.fault_time);
  };
  // The policy must not undo the change.
  if (!pair || is_recent(view.find_congestion_time()) || may_fail_again(*primary) ||
      may_fail_again(*pair->standby) || !view.are_connected(*primary, *pair->standby) ||
      !can_change_epoch(*primary) || is_pair_slower(*pair, *members) ||
      has_longer_pauses(*primary, *members->standby) ||
      has_longer_pauses(*pair->standby, *members->primary)) {
    return make_error(ErrorCode::kUnavailable,
                      "the preferred pair of node={} is not healthy, or is slower than the members",
                      options_.nodes.at(0).node);
  }
  return *pair;
}

void FailoverPolicy::start_shutdown() {
  if (!shutdown_deadline_) shutdown_deadline_ = now_ + kHandoverTimeout;
}

bool FailoverPolicy::is_handover_pending(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const bool is_joining = self.state.fence_epoch > membership_.get_active_epoch() &&
                          (self.state.role == Role::kCandidate || self.state.has_leader);
  if (self.state.role == Role::kStopped || !(view.is_continuous(self) || is_joining)) return false;
  return std::ranges::any_of(view.get_nodes(), [&](const NodeView* node) {
    return view.can_serve(*node) && select_pair(view, options_, {node});
  });
}

}  // namespace rwal
