#include "replica/failover/diagnosis.h"

#include <algorithm>

#include "replica/log/node_load.h"

namespace rwal {
namespace {

using enum MemberRequirement;

/// Each node learns of a new log within a second.
constexpr Duration kPlacedPairTimeout = std::chrono::seconds(3);
/// Nodes with more replicas take longer to start and connect them.
constexpr Duration kPlacedPairTimeoutPerReplica = std::chrono::milliseconds(6);

/// The logs that share a link leave it one after another, so that the rest stay once it is fast enough.
Duration compute_link_stagger(const ReplicaOptions& options) {
  constexpr int64_t kStepCount = 64;
  if (!options.shares_connections) return {};
  return 2 * LatencyWindow::kLength * static_cast<int64_t>(options.log_id.value % kStepCount) / kStepCount;
}

}  // namespace

void Diagnosis::check_members(NodePair members, const FeedPolicy& feeds) {
  for (const NodeView* member : {members.standby, members.primary}) {
    const bool is_primary = member == members.primary;
    const auto add_fault = [&](SymptomKind kind, std::string_view text, MemberRequirement requirement) {
      add_member_symptom(kind, member->member.node, text, select_replacement(members, *member, requirement));
    };
    if (!view_.can_serve(*member))
      add_fault(SymptomKind::kRetiring, describe_retirement(*member),
                is_primary ? kCaughtUp : kCaughtUpOrFenced);
    if (member->state.disk.is_stalled) {
      add_fault(SymptomKind::kStalledDisk, "has a stalled disk", kHealthy);
      // A working primary brings the spare up to date first, and keeps its role meanwhile.
      add_fault(SymptomKind::kLastingStall, "has a stalled disk", is_primary ? kNotStalled : kCaughtUp);
    }
    if (!member->state.disk.has_space) add_fault(SymptomKind::kNoSpace, "lacks space", kHealthy);
  }
  check_node_delay(members);
  check_link(members, feeds);
}

void Diagnosis::check_node_delay(NodePair members) {
  const NodeView& slowest = members.get_slower_node();
  if (std::ranges::none_of(view_.get_nodes(), [&](const NodeView* other) {
        return !members.contains(*other) && is_node_slower(slowest, *other);
      }))
    return;
  const Duration delay = estimate_node_delay(slowest);
  const bool has_pauses = delay == slowest.state.network.recurring_pause;
  // A primary also pauses when it is overloaded, and its successor would be too.
  if (has_pauses && &slowest == members.primary) return;
  const bool is_recurring = delay > slowest.state.disk.flush_latency;
  const std::string_view description = has_pauses ? "pauses repeatedly" : "has a disk that stalls repeatedly";
  add_member_symptom(is_recurring ? SymptomKind::kRecurringDelays : SymptomKind::kSlowDisk,
                     slowest.member.node, is_recurring ? description : "has a slow disk",
                     select_pair({nullptr, kHealthy, [&](NodePair pair) {
                                    return !pair.contains(slowest) && is_pair_slower(members, pair) &&
                                           view_.are_connected(*pair.primary, *pair.standby);
                                  }}));
}

void Diagnosis::check_link(NodePair members, const FeedPolicy& feeds) {
  if (!may_link_be_slow(members) || !members.get_link().was_synchronized) return;
  std::optional<NodePair> remedy = select_faster_link(members, feeds);
  if (!remedy && !is_link_congested(members)) return;
  const bool keeps_primary = remedy && remedy->primary == members.primary;
  if (feeds.has_recently_shed_load() || (keeps_primary && !remedy->standby->state.is_synchronized))
    remedy.reset();
  add_member_symptom(SymptomKind::kSlowLink, (keeps_primary ? members.standby : members.primary)->member.node,
                     fmt::format("has a slow link, with delay={:.1f}ms and round_trip={:.1f}ms",
                                 1000 * to_seconds(get_link_delay(*members.primary, *members.standby)),
                                 1000 * to_seconds(members.get_link().round_trip)),
                     remedy, compute_link_stagger(options_));
}

std::optional<NodePair> Diagnosis::select_faster_link(NodePair members, const FeedPolicy& feeds) const {
  const NodeView& primary = *members.primary;
  const auto get_feed_link = [&](NodePair pair) { return primary.get_link(pair.standby->member.node); };
  // Such a link is idle now, but was slow under load.
  const auto is_shedding = [&](NodePair pair) { return feeds.is_shedding(pair.standby->member.node); };
  const auto is_candidate = [&](NodePair pair) {
    // A catch-up congests the primary's link only until it ends.
    return view_.is_continuous(*pair.primary) && view_.are_connected(*pair.primary, *pair.standby) &&
           (get_feed_link(pair).was_synchronized || get_feed_link(pair).is_falling_behind);
  };
  const auto is_faster = [&](NodePair pair) {
    return is_candidate(pair) && (pair.primary != &primary || !is_shedding(pair)) &&
           has_slower_link(members, pair) && is_pair_slower(members, pair);
  };
  const std::optional<NodePair> faster = select_pair({nullptr, kResponsive, is_faster});
  if (faster && (faster->primary == &primary || get_feed_link(*faster).was_synchronized)) return faster;
  // Commits must not wait for a catch-up, whose queue also hides the speed of the relay. If the primary's
  // link is full, the members exchange their roles. Only the primary knows that, so the others assume it.
  const auto is_link_full = [&](NodePair pair) {
    return is_candidate(pair) && pair.standby != &primary && !get_feed_link(pair).was_synchronized &&
           (is_shedding(pair) || &primary != &self_) && is_link_congested(members);
  };
  if (!faster && !select_pair({members.standby, kResponsive, is_link_full})) return std::nullopt;
  return NodePair{members.standby, &primary};
}

void Diagnosis::add_missing_acknowledgment(NodePair members) {
  // An acknowledgment can wait behind the backlog of an overloaded member, which another pair would have too.
  if (members.standby->is_congested) return;
  symptoms_.push_back(
      {SymptomKind::kNoAcknowledgment,
       fmt::format("no standby acknowledges batch_index={}", self_.state.log.commit_batch_index + 1),
       select_replacement(members, *members.standby, kHealthy),
       members.is_overloaded() ? kOverloadDelayFactor * options_.failure_timeout : Duration{}});
}

void Diagnosis::check_followers() {
  const ActiveEpoch& active = self_.state.active.value();
  const Member& standby = active.get_standby();
  if (const NodeView* node = view_.find_node(standby.node); node == nullptr || node->member != standby) {
    add_member_symptom(SymptomKind::kNoStandby, standby.node,
                       node == nullptr ? "is unreachable" : "restarted",
                       select_pair({&self_, kCaughtUpOrFenced}));
  }
  for (const NodeView* node : view_.get_nodes()) {
    if (node->state.fence_epoch <= active.epoch || !view_.can_serve(*node)) continue;
    symptoms_.push_back({SymptomKind::kFenced, node->member.node + " is fenced above the active epoch",
                         select_pair({&self_, kCaughtUpOrFenced}),
                         view_.is_continuous(*node) ? Duration{} : options_.failure_timeout});
  }
}

void Diagnosis::add_switchover(NodePair members, NodePair target, std::string cause) {
  if (target == members) return;
  // A spare first becomes the standby of a member in another rack.
  const NodeView* leader = target.primary->rack != members.primary->rack ? members.primary : members.standby;
  symptoms_.push_back({SymptomKind::kSwitchover, std::move(cause),
                       members.contains(*target.primary) ? target : NodePair{leader, target.primary}});
}

void Diagnosis::check_primary(const NodeView& primary) {
  if (!view_.can_serve(self_) || !view_.is_continuous(self_)) return;
  if (const auto& handover = primary.state.handover; handover && handover->successor == self_.member.node) {
    const auto is_named = [&](NodePair pair) { return pair.standby->member.node == handover->standby; };
    symptoms_.push_back({SymptomKind::kRequest, handover->cause,
                         handover->standby.empty() ? select_pair({&self_, kCaughtUp})
                                                   : select_pair({&self_, kRunning, is_named})});
  }
  if (primary.state.role != Role::kPrimary || self_.state.disk.is_stalled) return;
  // A spare that the primary does not reach can catch up only in the epoch change, while commits wait.
  const auto is_out_of_reach = [&](NodePair pair) {
    return !view_.are_connected(primary, *pair.standby) &&
           (!primary.state.accepts_commits || view_.meets_requirement(*pair.standby, kCaughtUp));
  };
  if (primary.state.disk.is_stalled) {
    add_member_symptom(SymptomKind::kNoHandover, primary.member.node,
                       "has a stalled disk, and cannot hand over", select_pair({&self_, kNotStalled}));
  } else if (!primary.state.disk.has_space && self_.state.disk.has_space) {
    add_member_symptom(SymptomKind::kNoHandover, primary.member.node, "lacks space, and cannot hand over",
                       select_pair({&self_, kResponsive, is_out_of_reach}));
  }
}

void Diagnosis::check_succession(Duration run_time) {
  const std::optional<ActiveEpoch>& active = self_.state.active;
  const auto candidates = view_.rank_candidates(options_);
  const auto position = std::ranges::find(candidates, &self_);
  // After a start, a node that is not connected yet may know of commits that the members have lost.
  if (position == candidates.end() ||
      (!view_.is_complete() && !view_.is_continuous(self_) && run_time < 2 * options_.failure_timeout))
    return;
  const int64_t replica_count = options_.node_load != nullptr ? options_.node_load->get_replica_count() : 0;
  const Duration timeout = std::max(kPlacedPairTimeout, replica_count * kPlacedPairTimeoutPerReplica);
  const auto is_acceptable = [&](NodePair pair) {
    return active || !options_.shares_connections || run_time >= timeout ||
           (options_.get_placement_index(self_.member.node) == 0 &&
            options_.get_placement_index(pair.standby->member.node) == 1);
  };
  const std::optional<NodePair> remedy = select_pair({&self_, kRunning, is_acceptable});
  const Duration delay = ((position - candidates.begin()) * (count_timeouts(self_) > 0 ? 2 : 1) +
                          (view_.may_primary_work() ? 2 : 0)) *
                         options_.failure_timeout;
  if (!active || active->standbys.empty()) {
    symptoms_.push_back(
        {SymptomKind::kNoLeader, active ? "recovery by the operator" : "first start", remedy, delay});
    return;
  }
  const NodeView* primary = view_.find_node(active->primary.node);
  std::string_view description = "is unreachable";
  if (primary != nullptr) description = primary->member != active->primary ? "restarted" : "is fenced";
  add_member_symptom(SymptomKind::kNoLeader, active->primary.node, description, remedy, delay);
}

std::vector<Symptom> Diagnosis::take_symptoms() {
  std::ranges::stable_sort(symptoms_, {}, &Symptom::kind);
  return std::move(symptoms_);
}

void Diagnosis::add_member_symptom(SymptomKind kind, const std::string& node, std::string_view description,
                                   std::optional<NodePair> remedy, Duration extra_delay) {
  const std::string_view role = self_.state.active.value().primary.node == node ? "primary" : "standby";
  symptoms_.push_back({kind, fmt::format("{} {} {}", role, node, description), remedy, extra_delay});
}

std::optional<NodePair> Diagnosis::select_replacement(NodePair members, const NodeView& member,
                                                      MemberRequirement requirement) const {
  const NodeView& survivor = &member == members.primary ? *members.standby : *members.primary;
  // A primary keeps its role with any fault but a stall. It hands the role only to a node that is fit for it.
  const bool can_lead = &survivor == members.primary
                            ? !survivor.state.disk.is_stalled || !view_.can_serve(member)
                            : view_.meets_requirement(survivor, requirement);
  if (!can_lead) return std::nullopt;
  return select_pair({&survivor, requirement, [&](NodePair pair) { return pair.standby != &member; }});
}

}  // namespace rwal
