#include "replica/failover/failover_policy.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kHandoverTimeout = std::chrono::seconds(5);
/// A queue that outlasts an epoch change by this much is an overload.
constexpr Duration kBacklogDuration = std::chrono::seconds(1);
/// Most peaks of load end within this time, and the next pair would probably suffer from them too.
constexpr Duration kDoubtfulSymptomDelay = std::chrono::seconds(30);
/// Loaded links of shared networks queue for this long, and an idle alternative always looks better.
constexpr Duration kMaxShortQueueDelay = std::chrono::milliseconds(30);
constexpr Duration kWarmUpDuration = std::chrono::seconds(10);
/// The delays of an overloaded host blur the measurements, and each step of an epoch change suffers them.
constexpr int kDurationPerCommonDelay = 50;
constexpr Duration kToleratedCommonDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxCommonDelay = std::chrono::milliseconds(120);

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
  bool is_trial_due = false;
  for (Symptom& symptom : symptoms) {
    if (symptom.kind < SymptomKind::kSlowDisk) continue;
    symptom.extra_delay += compute_load_delay(view, symptom.kind, link_load);
    is_trial_due |= symptom.remedy.has_value();
  }
  backoff_.record_symptoms(membership_.active, symptoms);
  if (members) {
    throughput_.record_members(*members, is_trial_due);
    evaluate_link_change(view, *members,
                         std::ranges::count(symptoms, SymptomKind::kSlowLink, &Symptom::kind) > 0);
  }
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
  const std::optional<NodePair> members = view.find_members();
  const bool may_act = self.state.role != Role::kStopped && !view.has_foreign_epoch_change();
  const bool is_primary = self.state.role == Role::kPrimary;
  Diagnosis diagnosis(view, options_);
  if (members) diagnosis.check_members(*members, feed_policy_);
  if (members && wait_time_ && now_ - *wait_time_ >= kAcknowledgmentTimeoutFactor * options_.failure_timeout)
    diagnosis.add_missing_acknowledgment(*members);
  if (!may_act || !is_primary) diagnosis.mark_as_observed();
  if (!may_act) return diagnosis.take_symptoms();

  const NodeView* primary = membership_.active ? view.find_node(membership_.active->primary.node) : nullptr;
  if (is_primary) {
    diagnosis.check_followers();
    if (members) add_switchovers(view, *members, diagnosis);
  } else if (primary != nullptr && primary->state.fence_epoch == self.state.fence_epoch &&
             (primary->state.role == Role::kPrimary || primary->state.role == Role::kCandidate)) {
    diagnosis.check_primary(*primary);
  } else {
    diagnosis.check_succession(now_ - start_time_.value());
  }
  return diagnosis.take_symptoms();
}

void FailoverPolicy::add_switchovers(const ClusterView& view, NodePair members, Diagnosis& diagnosis) const {
  // Since the request, the target may have restarted with another rack or an old log, or its disk may have
  // failed.
  if (!switchover_target_.empty() && check_switchover_target(view, switchover_target_))
    diagnosis.add_switchover(members, {view.find_node(switchover_target_)},
                             "switchover to " + switchover_target_);
  const auto add_pair = [&](const auto& pair, std::string_view description) {
    if (!pair) return;
    diagnosis.add_switchover(members, *pair,
                             fmt::format("switchover to the {} pair of {} and {}", description,
                                         pair->primary->member.node, pair->standby->member.node));
  };
  if (restores_preferred_pair_) add_pair(find_preferred_pair(view), "preferred");
  add_pair(throughput_.find_faster_previous_pair(view), "faster previous");
}

Duration FailoverPolicy::compute_load_delay(const ClusterView& view, SymptomKind kind,
                                            LinkLoad link_load) const {
  const NodePair members = view.find_members().value();
  // Recovery, catch-ups and the growth of the volume load the disks and links after a restart.
  const bool is_warming_up = has_restarted_ && now_ - start_time_.value() < kWarmUpDuration;
  const Duration delay = get_link_delay(*members.primary, *members.standby);
  // The minimum round trip does not depend on the load.
  const bool has_queue = delay > 2 * members.get_link().round_trip;
  if (kind == SymptomKind::kSlowDisk ? is_warming_up
                                     : link_load == LinkLoad::kSaturated ||
                                           (has_queue && (is_warming_up || delay < kMaxShortQueueDelay)))
    return kDoubtfulSymptomDelay;
  const NodeHealth* health = view.find_node_health();
  if (health == nullptr) return {};
  return kDurationPerCommonDelay *
         (std::clamp(health->common_delay, kToleratedCommonDelay, kMaxCommonDelay) - kToleratedCommonDelay);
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
    view.find_node_health()->congestion_time = now_;
}

void FailoverPolicy::evaluate_link_change(const ClusterView& view, NodePair members, bool is_link_slow) {
  if (is_link_slow) {
    slow_link_members_ = {members.primary->member.node, members.standby->member.node};
    slow_link_time_ = inconclusive_time_ = now_;
  }
  // Given enough time, equally bad links would also differ for a whole window.
  if (now_ - slow_link_time_ > 4 * LatencyWindow::kLength) return;
  const auto is_still_slow = [&](const std::string& name) {
    const NodeView* node = view.find_node(name);
    return node != nullptr && !members.contains(*node) &&
           (has_slower_link({members.primary, node}, members) ||
            has_slower_link({members.standby, node}, members));
  };
  if (std::ranges::none_of(slow_link_members_, is_still_slow)) inconclusive_time_ = now_;
  if (now_ - inconclusive_time_ >= LatencyWindow::kLength) backoff_.reset_factor(SymptomKind::kSlowLink);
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
  const auto pair = view.find_healthy_pair(options_.nodes.at(0).node, options_.nodes.at(1).node);
  const NodeHealth* health = view.find_node_health();
  const auto is_recent = [&](std::optional<TimePoint> time) {
    return time && now_ - *time < kRecoveryDuration;
  };
  const auto may_fail_again = [&](const NodeView& node) {
    return !members->contains(node) && is_recent(node.fault_time);
  };
  // The policy must not undo the change.
  if (!pair || (health != nullptr && is_recent(health->congestion_time)) || may_fail_again(*pair->primary) ||
      may_fail_again(*pair->standby) || is_pair_slower(*pair, *members)) {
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
