#include "replica/failover/diagnosis.h"

#include <algorithm>

#include "replica/failover/latency_window.h"
#include "replica/log/node_load.h"

namespace rwal {
namespace {

/// Each node learns of a new log within a second.
constexpr Duration kPlacedPairTimeout = std::chrono::seconds(3);
constexpr Duration kPlacedPairTimeoutPerReplica = std::chrono::milliseconds(6);
constexpr std::string_view kStalledDescription = "has a stalled disk";

/// The logs that share a link leave it one after another, so that the rest stay once it is fast enough.
Duration compute_link_stagger(const ReplicaOptions& options) {
  constexpr int64_t kStepCount = 64;
  if (!options.shares_connections) return {};
  return 2 * LatencyWindow::kLength * static_cast<int64_t>(options.log_id.value % kStepCount) / kStepCount;
}

}  // namespace

void Diagnosis::check_members(const FeedPolicy& feeds) {
  const std::optional<NodePair> members = view_.find_members();
  if (!members) return;
  for (const NodeView* member : {members->standby, members->primary}) {
    if (!view_.can_serve(*member)) {
      add_member_symptom(SymptomKind::kRetiring, member->member.node, describe_retirement(*member),
                         select_replacement(*members, *member,
                                            member == members->standby ? MemberRequirement::kCaughtUpOrFenced
                                                                       : MemberRequirement::kCaughtUp));
    }
    check_disk(*members, *member);
    const auto is_steady_spare = [&](const NodeView* node) {
      return !members->contains(*node) && has_longer_pauses(*member, *node);
    };
    if (std::ranges::none_of(view_.get_nodes(), is_steady_spare)) continue;
    // A primary also pauses when it is overloaded, and its successor would be too.
    add_member_symptom(SymptomKind::kRecurringPauses, member->member.node, "pauses repeatedly",
                       member == members->primary
                           ? std::nullopt
                           : select_pair(view_, options_,
                                         {members->primary, MemberRequirement::kHealthy, [&](NodePair pair) {
                                            return is_steady_spare(pair.standby) &&
                                                   !is_pair_slower(pair, *members);
                                          }}));
  }
  check_link(*members, feeds);
}

void Diagnosis::check_disk(NodePair members, const NodeView& member) {
  const std::string& node = member.member.node;
  const DiskHealth& disk = member.state.disk;
  if (disk.is_stalled) {
    add_member_symptom(SymptomKind::kStalledDisk, node, kStalledDescription,
                       select_replacement(members, member, MemberRequirement::kHealthy));
    // A working primary brings the spare up to date first, and keeps its role meanwhile.
    add_member_symptom(SymptomKind::kLastingStall, node, kStalledDescription,
                       select_replacement(members, member,
                                          &member == members.primary ? MemberRequirement::kNotStalled
                                                                     : MemberRequirement::kCaughtUp));
  }
  if (!disk.has_space) {
    add_member_symptom(SymptomKind::kNoSpace, node, "lacks space",
                       select_replacement(members, member, MemberRequirement::kHealthy));
  }
  if (std::ranges::any_of(view_.get_nodes(), [&](const NodeView* other) {
        return !members.contains(*other) && has_slower_disk(member, *other);
      })) {
    const bool has_stalls = disk.recurring_stall > disk.flush_latency;
    add_member_symptom(
        has_stalls ? SymptomKind::kRecurringStalls : SymptomKind::kSlowDisk, node,
        has_stalls ? "has a disk that stalls repeatedly" : "has a slow disk",
        select_pair(view_, options_, {nullptr, MemberRequirement::kHealthy, [&](NodePair pair) {
                                        return !pair.contains(member) && is_pair_slower(members, pair) &&
                                               view_.are_connected(*pair.primary, *pair.standby);
                                      }}));
  }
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
  symptoms_.back().node.clear();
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
  const auto faster = select_pair(
      view_, options_, {nullptr, MemberRequirement::kResponsive, [&](NodePair pair) {
                          return is_candidate(pair) && (pair.primary != &primary || !is_shedding(pair)) &&
                                 has_slower_link(members, pair) && is_pair_slower(members, pair);
                        }});
  if (faster && (faster->primary == &primary || get_feed_link(*faster).was_synchronized)) return faster;
  // Commits must not wait for a catch-up, whose queue also hides the speed of the relay. If the primary's
  // link is full, the members exchange their roles. Only the primary knows that, so the others assume it.
  const bool is_link_full = select_pair(view_, options_,
                                        {members.standby, MemberRequirement::kResponsive,
                                         [&](NodePair pair) {
                                           return is_candidate(pair) && pair.standby != &primary &&
                                                  !get_feed_link(pair).was_synchronized &&
                                                  (is_shedding(pair) || &primary != &view_.get_self());
                                         }})
                                .has_value();
  if (!faster && !(is_link_full && is_link_congested(members))) return std::nullopt;
  return NodePair{members.standby, &primary};
}

void Diagnosis::check_followers() {
  const NodeView& self = view_.get_self();
  const ActiveEpoch& active = self.state.active.value();
  const auto select_remedy = [&] { return select_standby(self, MemberRequirement::kCaughtUpOrFenced); };
  const Member& standby = active.get_standby();
  if (const NodeView* current = view_.find_node(standby.node); current == nullptr) {
    add_member_symptom(SymptomKind::kUnreachable, standby.node, "is unreachable", select_remedy());
  } else if (current->member != standby) {
    add_member_symptom(SymptomKind::kRestarted, standby.node, "restarted", select_remedy());
  }
  for (const NodeView* node : view_.get_nodes()) {
    if (node->state.fence_epoch <= active.epoch || !view_.can_serve(*node)) continue;
    symptoms_.push_back({SymptomKind::kFenced, node->member.node,
                         fmt::format("{} is fenced above the active epoch", node->member.node),
                         select_remedy(),
                         view_.is_continuous(*node) ? Duration{} : options_.failure_timeout});
  }
}

void Diagnosis::add_switchover(const NodeView& target) {
  // A spare first becomes the standby.
  symptoms_.push_back(
      {SymptomKind::kSwitchover, target.member.node, "switchover to " + target.member.node,
       view_.is_continuous(target) ? NodePair{&target} : NodePair{&view_.get_self(), &target}});
}

void Diagnosis::add_placement_step(NodePair target, std::string_view description) {
  const NodePair members = view_.find_members().value();
  if (target == members) return;
  // A spare first becomes the standby of a member in another rack.
  const NodeView* leader = target.primary->rack != members.primary->rack ? members.primary : members.standby;
  symptoms_.push_back({SymptomKind::kSwitchover, "",
                       fmt::format("switchover to the {} pair of {} and {}", description,
                                   target.primary->member.node, target.standby->member.node),
                       members.contains(*target.primary) ? target : NodePair{leader, target.primary}});
}

void Diagnosis::add_missing_acknowledgment() {
  // An acknowledgment can wait behind the backlog of an overloaded member, which another pair would have too.
  if (const std::optional<NodePair> members = view_.find_members();
      members && !members->standby->is_congested) {
    symptoms_.push_back(
        {SymptomKind::kNoAcknowledgment, members->standby->member.node,
         fmt::format("no standby acknowledges batch_index={}",
                     view_.get_self().state.log.commit_batch_index + 1),
         select_replacement(*members, *members->standby, MemberRequirement::kHealthy),
         members->is_overloaded() ? kOverloadDelayFactor * options_.failure_timeout : Duration{}});
  }
}

void Diagnosis::check_primary(const NodeView& primary) {
  const NodeView& self = view_.get_self();
  if (!view_.can_serve(self) || !view_.is_continuous(self)) return;
  if (const std::optional<Handover>& handover = primary.state.handover;
      handover && handover->successor == self.member.node) {
    symptoms_.push_back(
        {SymptomKind::kRequest, "", handover->cause,
         handover->standby.empty()
             ? select_standby(self, MemberRequirement::kCaughtUp)
             : select_pair(view_, options_, {&self, MemberRequirement::kRunning, [&](NodePair pair) {
                                               return pair.standby->member.node == handover->standby;
                                             }})});
  }
  const DiskHealth& disk = primary.state.disk;
  if (primary.state.role != Role::kPrimary || self.state.disk.is_stalled) return;
  if (disk.is_stalled) {
    add_member_symptom(SymptomKind::kStallWithoutHandover, primary.member.node,
                       fmt::format("{}, and cannot hand over", kStalledDescription),
                       select_standby(self, MemberRequirement::kNotStalled));
  } else if (!disk.has_space && self.state.disk.has_space) {
    // A spare that the primary does not reach can catch up only in the epoch change, while commits wait.
    add_member_symptom(
        SymptomKind::kNoSpaceWithoutHandover, primary.member.node, "lacks space, and cannot hand over",
        select_pair(view_, options_, {&self, MemberRequirement::kResponsive, [&](NodePair pair) {
                                        return !view_.are_connected(primary, *pair.standby) &&
                                               (!primary.state.accepts_commits ||
                                                view_.meets_requirement(*pair.standby,
                                                                        MemberRequirement::kCaughtUp));
                                      }}));
  }
}

void Diagnosis::check_succession(Duration run_time) {
  const NodeView& self = view_.get_self();
  const std::optional<ActiveEpoch>& active = self.state.active;
  const auto candidates = view_.rank_candidates(options_);
  const auto position = std::ranges::find(candidates, &self);
  // After a start, a node that is not connected yet may know of commits that the members have lost.
  if (position == candidates.end() ||
      (!view_.is_complete() && !view_.is_continuous(self) && run_time < 2 * options_.failure_timeout))
    return;
  // Nodes with more replicas take longer to start and connect them.
  const int64_t replica_count = options_.node_load != nullptr ? options_.node_load->get_replica_count() : 0;
  const Duration timeout = std::max(kPlacedPairTimeout, replica_count * kPlacedPairTimeoutPerReplica);
  const bool awaits_placed_pair = !active && options_.shares_connections && run_time < timeout;
  const auto remedy =
      select_pair(view_, options_, {&self, MemberRequirement::kRunning, [&](NodePair pair) {
                                      return !awaits_placed_pair ||
                                             (options_.get_placement_index(self.member.node) == 0 &&
                                              options_.get_placement_index(pair.standby->member.node) == 1);
                                    }});
  // A primary that another node still reaches gets time to replace this one. So does a primary whose last
  // heartbeat is older than the news of its epoch.
  const NodeView* primary = active ? view_.find_node(active->primary.node) : nullptr;
  const bool may_primary_work =
      (primary != nullptr && view_.is_continuous(*primary) && primary->state.fence_epoch < active->epoch) ||
      std::ranges::any_of(view_.get_nodes(), [&](const NodeView* node) {
        return node->state.has_leader && node->state.fence_epoch >= self.state.fence_epoch &&
               (!active || std::ranges::count(node->silent_nodes, active->primary.node) == 0);
      });
  const Duration delay =
      ((position - candidates.begin()) * (count_timeouts(self) > 0 ? 2 : 1) + (may_primary_work ? 2 : 0)) *
      options_.failure_timeout;
  if (!active || active->standbys.empty()) {
    symptoms_.push_back(
        {SymptomKind::kNoEpoch, "", active ? "recovery by the operator" : "first start", remedy, delay});
  } else if (primary == nullptr) {
    add_member_symptom(SymptomKind::kUnreachable, active->primary.node, "is unreachable", remedy, delay);
  } else if (primary->member != active->primary) {
    add_member_symptom(SymptomKind::kRestarted, active->primary.node, "restarted", remedy, delay);
  } else {
    add_member_symptom(SymptomKind::kFenced, active->primary.node, "is fenced", remedy, delay);
  }
}

void Diagnosis::mark_as_observed() {
  for (Symptom& symptom : symptoms_) symptom.is_actionable = false;
}

std::vector<Symptom> Diagnosis::take_symptoms() {
  std::ranges::stable_sort(symptoms_, {}, &Symptom::kind);
  return std::move(symptoms_);
}

void Diagnosis::add_member_symptom(SymptomKind kind, const std::string& node, std::string_view description,
                                   std::optional<NodePair> remedy, Duration extra_delay) {
  const bool is_primary = view_.get_self().state.active.value().primary.node == node;
  symptoms_.push_back({kind, node,
                       fmt::format("{} {} {}", is_primary ? "primary" : "standby", node, description), remedy,
                       extra_delay});
}

std::optional<NodePair> Diagnosis::select_standby(const NodeView& primary,
                                                  MemberRequirement requirement) const {
  return select_pair(view_, options_, {&primary, requirement});
}

std::optional<NodePair> Diagnosis::select_replacement(NodePair members, const NodeView& member,
                                                      MemberRequirement requirement) const {
  const NodeView& survivor = &member == members.primary ? *members.standby : *members.primary;
  // A primary keeps its role with any fault but a stall. It hands the role only to a node that is fit for it.
  const bool can_lead = &survivor == members.primary
                            ? !survivor.state.disk.is_stalled || !view_.can_serve(member)
                            : view_.meets_requirement(survivor, requirement);
  if (!can_lead) return std::nullopt;
  return select_pair(view_, options_,
                     {&survivor, requirement, [&](NodePair pair) { return pair.standby != &member; }});
}

}  // namespace rwal
