#include "replica/failover/failover_policy.h"

#include <algorithm>

#include "replica/failover/latency_window.h"
#include "replica/failover/slowness.h"

namespace rwal {
namespace {

constexpr Duration kSlowMemberDelay = std::chrono::seconds(1);
/// The measurements of a link already span time. This lets those of other nodes arrive.
constexpr Duration kSlowLinkDelay = 5 * LatencyWindow::kInterval;
/// A probe loads the primary's link, which may be the one that is full.
constexpr Duration kProbeInterval = 4 * LatencyWindow::kLength;
/// Each node learns of a new log within a second.
constexpr Duration kPlacedPairTimeout = std::chrono::seconds(3);
constexpr Duration kHandoverTimeout = std::chrono::seconds(5);
/// Nothing is confirmed during these delays, so they end after 32 times `failure_timeout`.
constexpr int kMaxAcknowledgmentDelayFactor = 8;
constexpr int kMaxStallDelayFactor = 32;
constexpr std::string_view kStalledDescription = "has a stalled disk";

EpochPlan create_plan(std::string cause, const std::vector<const NodeView*>& partners) {
  return {std::move(cause), partners.empty() ? Member{} : partners.front()->member};
}

/// Ranks the standbys for the next epoch of this primary. A node that is fenced above the active epoch
/// accepts no stream of it, so it can catch up only in an epoch change.
std::vector<const NodeView*> rank_next_standbys(const ClusterView& view) {
  const NodeView& self = view.get_self();
  std::vector<const NodeView*> partners = view.rank_partners(self, StandbyRequirement::kCaughtUp);
  if (!partners.empty()) return partners;
  partners = view.rank_partners(self, StandbyRequirement::kNotStalled);
  std::erase_if(partners,
                [&](const NodeView* node) { return node->state.fence_epoch <= self.state.fence_epoch; });
  return partners;
}

/// Returns true if `spare` and another spare could form a pair, and both have faster disks than `member`.
bool has_faster_pair(const ClusterView& view, const NodeView& member, const NodeView& spare) {
  const NodeView* second_spare = view.find_spare(spare);
  return second_spare != nullptr && has_slower_disk(member, *second_spare);
}

/// Returns the spares that could replace the standby, and then those that could replace only the primary.
std::vector<const NodeView*> rank_trial_spares(const ClusterView& view, const NodeView& standby) {
  const NodeView& primary = view.get_self();
  auto spares = view.rank_partners(primary, StandbyRequirement::kResponsive, standby.member.node);
  for (const NodeView* spare :
       view.rank_partners(standby, StandbyRequirement::kResponsive, primary.member.node)) {
    if (spare->rack == primary.rack) spares.push_back(spare);
  }
  return spares;
}

}  // namespace

void FailoverPolicy::evaluate(const ClusterView& view) {
  const Role role = view.get_self().state.role;
  can_exit_ = shutdown_deadline_ && (now_ >= *shutdown_deadline_ || !is_handover_pending(view));
  if (role == Role::kStarting) return;
  if (!start_time_) start_time_ = now_;
  if (now_ >= switchover_deadline_ || (role != Role::kPrimary && role != Role::kCandidate)) {
    switchover_target_.clear();
  }
  update_backoffs(view);
  feed_policy_.evaluate(view);
  // After a timeout the delay starts again, so that the other candidate can go first.
  const uint64_t timeout_count = count_timeouts(view.get_self());
  if (std::exchange(timeout_count_, timeout_count) < timeout_count) cause_.clear();

  std::optional<Proposal> proposal;
  if (role != Role::kStopped && !view.has_foreign_epoch_change()) {
    proposal = role == Role::kPrimary ? propose_as_primary(view) : propose_takeover(view);
  }
  plan_.reset();
  handover_.reset();
  spare_feeds_ = feed_policy_.get_feeds();
  if (!proposal || (proposal->successor.empty() && proposal->plan.standby.node.empty()))
    return cause_.clear();
  if (cause_ != proposal->plan.cause) {
    cause_ = proposal->plan.cause;
    cause_time_ = now_;
  }
  if (proposal->probe_duration > Duration{}) advance_probe(view, *proposal);
  if (now_ - cause_time_ < proposal->delay) return;
  if (!proposal->suspect.empty()) {
    (proposal->successor.empty() ? standby_backoff_ : switchover_backoff_)
        .record_trial(membership_.get_active_epoch(), proposal->suspect);
  }
  if (proposal->successor.empty()) {
    plan_ = std::move(proposal->plan);
  } else {
    handover_ = {std::move(proposal->successor), cause_, proposal->plan.standby.node};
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
  if (target == nullptr || !view.meets_requirement(*target, StandbyRequirement::kCaughtUp)) {
    return make_error(ErrorCode::kInvalidArgument, "node={:?} is not a connected, synchronized node", node);
  }
  if (target->rack == options_.rack) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} shares rack={} with the primary; switch over to the standby first", node,
                      target->rack);
  }
  for (const NodeView* partner : view.rank_partners(view.get_self(), StandbyRequirement::kHealthy)) {
    if (target->state.disk.has_space || !partner->state.disk.has_space) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} lacks space, so node={} would replace it; free space in its file system", node,
                      partner->member.node);
  }
  return {};
}

void FailoverPolicy::start_switchover(const std::string& target) {
  switchover_target_ = target;
  switchover_deadline_ = now_ + kHandoverTimeout;
}

void FailoverPolicy::start_shutdown() {
  if (!shutdown_deadline_) shutdown_deadline_ = now_ + kHandoverTimeout;
}

bool FailoverPolicy::is_stall_overdue(const NodeView& member) const {
  // A stall is reported after one `failure_timeout`.
  return member.state.disk.is_stalled &&
         stalled_disk_backoff_.get_symptom_duration(member) >=
             (std::min(stalled_disk_backoff_.get_delay_factor(), kMaxStallDelayFactor) - 1) *
                 options_.failure_timeout;
}

std::optional<FailoverPolicy::DiskFault> FailoverPolicy::find_disk_fault(const NodeView& member,
                                                                         const NodeView& spare,
                                                                         bool is_spare_link_slow) const {
  // The backoff is not part of the delay, because a pending proposal hides those of a lower priority.
  if (is_stall_overdue(member)) return DiskFault{FaultSeverity::kStalled, kStalledDescription, {}};
  if (!member.state.disk.has_space) return DiskFault{FaultSeverity::kNoSpace, "lacks space", {}};
  if (has_slower_disk(member, spare) && !is_spare_link_slow &&
      slow_disk_backoff_.get_symptom_duration(member) >=
          (slow_disk_backoff_.get_delay_factor() - 1) * kSlowMemberDelay)
    return DiskFault{FaultSeverity::kSlow, "has a slow disk", kSlowMemberDelay};
  return std::nullopt;
}

bool FailoverPolicy::is_acknowledgment_overdue(const NodeView& member) const {
  return member.member.node != options_.node && now_ - acknowledgment_time_ >= get_acknowledgment_timeout();
}

void FailoverPolicy::update_backoffs(const ClusterView& view) {
  const LogReport& log = view.get_self().state.log;
  // A wait for an unreachable standby or for this node's disk has another cause.
  const std::optional<ActiveEpoch>& active = membership_.active;
  const bool waits_for_standby = active && active->primary == membership_.self && !active->standbys.empty() &&
                                 view.get_self().state.disk.is_responsive &&
                                 view.find_node(active->get_standby().node) != nullptr &&
                                 log.commit_batch_index < log.end.batch_index;
  if (std::exchange(commit_batch_index_, log.commit_batch_index) != log.commit_batch_index ||
      !waits_for_standby)
    acknowledgment_time_ = now_;
  acknowledgment_backoff_.record_view(view);
  slow_disk_backoff_.record_view(view);
  stalled_disk_backoff_.record_view(view);
  if (view.get_self().state.role == Role::kPrimary) {
    standby_backoff_.evaluate_trial(view);
    switchover_backoff_.evaluate_trial(view);
    return;
  }
  for (const NodeView* node : view.get_nodes()) {
    if (node->state.role == Role::kPrimary) switchover_backoff_.adopt_trial(node->state.trial_switchover);
  }
}

void FailoverPolicy::advance_probe(const ClusterView& view, Proposal& proposal) {
  probe_epoch_ = membership_.get_active_epoch();
  probe_time_ = now_;
  spare_feeds_[proposal.plan.standby.node] =
      now_ - cause_time_ < proposal.probe_duration ? SpareFeed::kWithheld : SpareFeed::kDirect;
  // A burst that is still in transit has no measured delay. An idle log has no burst, so the wait is
  // bounded.
  if (view.get_self().get_link(proposal.plan.standby.node).peak_stream_delay == Duration{})
    proposal.delay += LatencyWindow::kLength;
}

bool FailoverPolicy::allows_probe(const std::string& cause) const {
  return cause == cause_ || probe_epoch_ != membership_.get_active_epoch() ||
         now_ - probe_time_ >= kProbeInterval;
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_as_primary(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const ActiveEpoch& active = *membership_.active;
  const ReplicaOptions& options = options_;
  if (auto proposal = propose_standby_replacement(view, active.get_standby())) return proposal;
  if (auto proposal = propose_switchover(view)) return proposal;
  if (auto proposal = propose_handover(view)) return proposal;
  if (auto proposal = propose_degraded_pair(view)) return proposal;

  for (const NodeView* node : view.get_nodes()) {
    if (node->state.fence_epoch > active.epoch && view.can_serve(*node)) {
      return Proposal{create_plan(fmt::format("{} is fenced above the active epoch", node->member.node),
                                  rank_next_standbys(view)),
                      view.is_continuous(*node) ? Duration{} : options.failure_timeout};
    }
  }
  if (auto proposal = propose_link_trial(view)) return proposal;
  const LogReport& log = self.state.log;
  if (const NodeView* spare = view.find_spare(self);
      spare != nullptr && self.state.disk.is_responsive && log.commit_batch_index < log.end.batch_index) {
    // The cause changes with each commit, so the delay expires only if commits have stopped.
    return Proposal{
        {fmt::format("no standby acknowledges batch_index={}", log.commit_batch_index + 1), spare->member},
        std::min(acknowledgment_backoff_.get_delay_factor(), kMaxAcknowledgmentDelayFactor) *
            get_acknowledgment_timeout()};
  }
  return std::nullopt;
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_standby_replacement(
    const ClusterView& view, const Member& member) const {
  const auto propose = [&](std::string_view fault, const std::vector<const NodeView*>& partners,
                           Duration delay) {
    return Proposal{create_plan(fmt::format("standby {} {}", member.node, fault), partners), delay};
  };
  const NodeView* standby = view.find_node(member.node);
  if (standby == nullptr) return propose("is unreachable", rank_next_standbys(view), {});
  if (standby->member != member) return propose("restarted", rank_next_standbys(view), {});
  if (!view.can_serve(*standby)) return propose(describe_retirement(*standby), rank_next_standbys(view), {});
  const NodeView& self = view.get_self();
  const NodeView* spare = view.find_spare(self);
  if (spare == nullptr || self.state.disk.is_stalled) return std::nullopt;
  const auto fault = find_disk_fault(*standby, *spare, has_slower_link(self, *spare, *standby));
  // With two slow disks among three, no pair is faster than the current one.
  if (!fault || (fault->severity == FaultSeverity::kSlow && has_slower_disk(self, *spare) &&
                 !has_faster_pair(view, self, *spare)))
    return std::nullopt;
  return propose(fault->description, view.rank_partners(self, StandbyRequirement::kHealthy, member.node),
                 fault->delay);
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_handover(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const bool is_retiring = !view.can_serve(self);
  const StandbyRequirement requirement =
      is_retiring ? StandbyRequirement::kCaughtUp : StandbyRequirement::kHealthy;
  for (const NodeView* standby : view.rank_partners(self, requirement)) {
    const auto partners = view.rank_partners(*standby, requirement, self.member.node);
    if (!view.is_continuous(*standby) || partners.empty()) continue;
    const auto propose = [&](std::string_view fault, Duration delay) {
      return Proposal{{fmt::format("primary {} {}", self.member.node, fault)}, delay, standby->member.node};
    };
    if (is_retiring) return propose(describe_retirement(self), {});
    const NodeView& partner = *partners.front();
    const bool is_link_slow = has_slower_link(self, partner, *standby);
    const auto fault = find_disk_fault(self, partner, is_link_slow);
    const auto standby_fault = find_disk_fault(*standby, partner, is_link_slow);
    if (fault && partner.state.disk.has_space &&
        (!standby_fault || standby_fault->severity < fault->severity))
      return propose(fault->description, fault->delay);
  }
  return std::nullopt;
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_degraded_pair(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const NodeView& standby = *view.find_node(membership_.active->get_standby().node);
  const NodeView& stalled = self.state.disk.is_stalled ? self : standby;
  const NodeView& survivor = self.state.disk.is_stalled ? standby : self;
  // A working primary brings the spare up to date first, and keeps its role meanwhile.
  const auto partners = view.rank_partners(
      survivor, &stalled == &self ? StandbyRequirement::kNotStalled : StandbyRequirement::kCaughtUp,
      stalled.member.node);
  if (!is_stall_overdue(stalled) || survivor.state.disk.is_stalled || partners.empty()) return std::nullopt;
  const NodeView& partner = *partners.front();
  // A short stall costs less than such a pair. A slow disk differs from one that has stalled too only in that
  // it reports no stall for longer than `failure_timeout`.
  const bool are_responsive = survivor.state.disk.is_responsive && partner.state.disk.is_responsive;
  return Proposal{
      {fmt::format("{} {} {}", &stalled == &self ? "primary" : "standby", stalled.member.node,
                   kStalledDescription),
       partner.member},
      are_responsive ? kSlowMemberDelay : std::max(kSlowMemberDelay, 2 * options_.failure_timeout),
      &stalled == &self ? standby.member.node : ""};
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_link_trial(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const NodeView& standby = *view.find_node(membership_.active->get_standby().node);
  const Epoch epoch = membership_.get_active_epoch();
  if (!self.get_link(standby.member.node).was_synchronized || feed_policy_.has_recently_shed_load())
    return std::nullopt;
  const auto describe_cause = [](const NodeView& suspect) {
    return fmt::format("{} {} has a slow link", get_role_name(suspect.state.role), suspect.member.node);
  };
  for (const NodeView* spare : rank_trial_spares(view, standby)) {
    const LinkHealth link = self.get_link(spare->member.node);
    // A catch-up congests the primary's link only until it ends.
    if (!spare->state.disk.has_space || !(link.was_synchronized || link.is_falling_behind)) continue;
    // The link to such a spare is idle now, but was slow under load.
    const bool is_shedding = feed_policy_.is_shedding(spare->member.node);
    if (!is_shedding && spare->rack != self.rack && has_slower_link(self, standby, *spare) &&
        spare->state.is_synchronized && standby_backoff_.allows_trial(epoch) &&
        (allows_probe(describe_cause(standby)) ||
         (has_two_slow_links(self, standby, *spare) && switchover_backoff_.allows_trial(epoch)))) {
      // After a switchover that did not help, the unmeasured link to the spare may be as slow.
      const bool is_congestion_suspected = !switchover_backoff_.allows_trial(epoch);
      const Duration probe_duration =
          !is_congestion_suspected && has_two_slow_links(self, standby, *spare)
              ? Duration{}
              : std::min(get_link_delay(self, standby) + LatencyWindow::kInterval, options_.failure_timeout);
      return Proposal{.plan = {describe_cause(standby), spare->member},
                      .delay = kSlowLinkDelay + 2 * probe_duration,
                      .suspect = standby.member.node,
                      .probe_duration = probe_duration};
    }
    if ((is_shedding ? is_standby_link_slow : are_primary_links_slow)(self, standby, *spare) &&
        switchover_backoff_.allows_trial(epoch) && spare->rack != standby.rack &&
        are_connected(standby, *spare) && standby.state.disk.is_responsive && can_change_epoch(standby)) {
      // Commits must not wait for a catch-up on links that may be as slow. As the standby, this node sends
      // little.
      return Proposal{.plan = {describe_cause(self), link.was_synchronized ? spare->member : self.member},
                      .delay = kSlowLinkDelay,
                      .successor = standby.member.node,
                      .suspect = self.member.node};
    }
  }
  return std::nullopt;
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_switchover(const ClusterView& view) const {
  // Since the request, the target may have restarted with another rack or an old log, or its disk may have
  // failed.
  if (switchover_target_.empty() || !check_switchover_target(view, switchover_target_)) return std::nullopt;
  const NodeView* target = view.find_node(switchover_target_);
  const std::string cause = fmt::format("switchover to {}", switchover_target_);
  // A spare first becomes the standby.
  if (!view.is_continuous(*target)) return Proposal{.plan = {cause, target->member}};
  return Proposal{.plan = {cause}, .successor = switchover_target_};
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_takeover(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const ReplicaOptions& options = options_;
  const NodeView* primary = membership_.active ? view.find_node(membership_.active->primary.node) : nullptr;
  if (primary != nullptr && primary->state.fence_epoch == self.state.fence_epoch &&
      (primary->state.role == Role::kPrimary || primary->state.role == Role::kCandidate)) {
    if (!view.can_serve(self) || !view.is_continuous(self)) return std::nullopt;
    if (auto proposal = propose_requested_takeover(view, *primary)) return proposal;
    return propose_unrequested_takeover(view, *primary);
  }

  if (!membership_.active && options.shares_connections && now_ - *start_time_ < kPlacedPairTimeout) {
    const auto partners = view.rank_partners(self, StandbyRequirement::kRunning);
    const auto standby = std::ranges::find(
        partners, 1, [&](const NodeView* node) { return options.get_placement_index(node->member.node); });
    if (options.get_placement_index(options.node) != 0 || standby == partners.end() ||
        !view.can_serve(self) || (!view.is_complete() && now_ - *start_time_ < 2 * options.failure_timeout))
      return std::nullopt;
    return Proposal{{describe_missing_primary(view), (*standby)->member}};
  }
  const auto candidates = view.rank_candidates();
  const auto position = std::find(candidates.begin(), candidates.end(), &self);
  if (position == candidates.end()) return std::nullopt;
  // After a start, a node that is not connected yet may know of commits that the members have lost.
  if (!view.is_complete() && !view.is_continuous(self) && now_ - *start_time_ < 2 * options.failure_timeout) {
    return std::nullopt;
  }
  // A primary that another node still reaches gets time to replace this one. So does a primary whose last
  // heartbeat is older than the news of its epoch.
  const bool may_primary_work =
      (primary != nullptr && view.is_continuous(*primary) &&
       primary->state.fence_epoch < membership_.get_active_epoch()) ||
      std::any_of(view.get_nodes().begin(), view.get_nodes().end(), [&](const NodeView* node) {
        return node->state.has_leader && node->state.fence_epoch >= self.state.fence_epoch;
      });
  const NodeView* partner = view.select_takeover_partner();
  if (partner == nullptr) return std::nullopt;
  return Proposal{
      {describe_missing_primary(view), partner->member},
      ((position - candidates.begin()) * (timeout_count_ > 0 ? 2 : 1) + (may_primary_work ? 2 : 0)) *
          options.failure_timeout};
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_requested_takeover(
    const ClusterView& view, const NodeView& primary) const {
  const NodeView& self = view.get_self();
  const std::optional<Handover>& handover = primary.state.handover;
  if (!handover || handover->successor != self.member.node) return std::nullopt;
  if (!handover->standby.empty()) {
    const NodeView* standby = view.find_node(handover->standby);
    if (standby == nullptr || standby->rack == self.rack || !view.can_serve(*standby)) return std::nullopt;
    return Proposal{{handover->cause, standby->member}};
  }
  const auto partners = view.rank_partners(self, StandbyRequirement::kCaughtUp);
  if (partners.empty()) return std::nullopt;
  return Proposal{create_plan(handover->cause, partners)};
}

std::optional<FailoverPolicy::Proposal> FailoverPolicy::propose_unrequested_takeover(
    const ClusterView& view, const NodeView& primary) const {
  const NodeView& self = view.get_self();
  const auto partners = view.rank_partners(self, StandbyRequirement::kNotStalled, primary.member.node);
  if (primary.state.role != Role::kPrimary || self.state.disk.is_stalled || partners.empty())
    return std::nullopt;
  const NodeView& partner = *partners.front();
  // A slow disk is no cause, because the link to the partner cannot be compared.
  const auto fault = find_disk_fault(primary, partner, /*is_spare_link_slow=*/true);
  if (!fault) return std::nullopt;
  // A partner that the primary does not reach can catch up only in the epoch change.
  if (fault->severity != FaultSeverity::kStalled &&
      (are_connected(primary, partner) || !self.state.disk.has_space || !partner.state.disk.has_space ||
       !partner.state.disk.is_responsive))
    return std::nullopt;
  // Longer than the delay of `propose_degraded_pair`, so that a primary that can hand over does so first.
  return Proposal{
      {fmt::format("primary {} {}, and cannot hand over", primary.member.node, fault->description),
       partner.member},
      std::max(kSlowMemberDelay, 2 * options_.failure_timeout) + options_.failure_timeout};
}

std::string FailoverPolicy::describe_missing_primary(const ClusterView& view) const {
  if (!membership_.active) return "first start";
  if (membership_.active->standbys.empty()) return "recovery by the operator";
  const Member& member = membership_.active->primary;
  const NodeView* primary = view.find_node(member.node);
  if (primary == nullptr) return fmt::format("primary {} is unreachable", member.node);
  return fmt::format("primary {} {}", member.node, primary->member == member ? "is fenced" : "restarted");
}

bool FailoverPolicy::is_handover_pending(const ClusterView& view) const {
  const NodeView& self = view.get_self();
  const bool is_joining = self.state.fence_epoch > membership_.get_active_epoch() &&
                          (self.state.role == Role::kCandidate || self.state.has_leader);
  if (self.state.role == Role::kStopped || !(view.is_continuous(self) || is_joining)) return false;
  return std::any_of(view.get_nodes().begin(), view.get_nodes().end(), [&](const NodeView* node) {
    return view.can_serve(*node) && !view.rank_partners(*node, StandbyRequirement::kRunning).empty();
  });
}

}  // namespace rwal
