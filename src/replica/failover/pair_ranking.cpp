#include "replica/failover/pair_ranking.h"

#include <algorithm>

namespace rwal {
namespace {

std::vector<NodePair> list_pairs(const ClusterView& view, const PairQuery& query) {
  const auto is_eligible = [&](const NodeView* node) {
    return view.meets_requirement(*node, query.requirement);
  };
  std::vector<NodePair> pairs;
  for (const NodeView* primary : view.get_nodes()) {
    if (query.primary != nullptr ? primary != query.primary
                                 : !view.is_active_primary(*primary) && !is_eligible(primary))
      continue;
    for (const NodeView* standby : view.get_nodes()) {
      const NodePair pair{primary, standby};
      if (standby->rack != primary->rack && is_eligible(standby) &&
          (query.primary != nullptr || !view.is_continuous(*standby)) &&
          (!query.accepts_pair || query.accepts_pair(pair)))
        pairs.push_back(pair);
    }
  }
  return pairs;
}

/// The best pair has the highest key. It tells whether a pair would work, and how soon.
auto create_availability_key(const ClusterView& view, NodePair pair) {
  const NodeView& standby = *pair.standby;
  const auto& timeout_counts = pair.primary->state.timeout_counts;
  const auto timeouts = timeout_counts.find(standby.member.node);
  const uint64_t timeout_count =
      count_timeouts(standby) + (timeouts == timeout_counts.end() ? 0 : timeouts->second);
  return std::tuple(!standby.state.disk.is_stalled, -static_cast<int64_t>(timeout_count / kAttemptsPerTurn),
                    standby.state.disk.has_space, view.are_connected(*pair.primary, standby),
                    view.meets_requirement(standby, MemberRequirement::kCaughtUp),
                    view.meets_requirement(standby, MemberRequirement::kHealthy));
}

/// Orders the pairs that are about equally fast.
auto create_preference_key(const ClusterView& view, const ReplicaOptions& options, NodePair pair) {
  const NodeView& primary = *pair.primary;
  const NodeView& standby = *pair.standby;
  const bool is_caught_up = view.meets_requirement(standby, MemberRequirement::kCaughtUp);
  // An idle link may lack bandwidth. The placement spreads the logs of a failed node over many others.
  return std::tuple(can_change_epoch(primary), can_change_epoch(standby), view.is_continuous(primary),
                    view.is_continuous(standby), pair.get_link().peak_stream_delay > Duration{},
                    view.is_active_primary(primary),
                    is_caught_up ? -options.get_placement_index(standby.member.node) : 0,
                    standby.state.log.end.offset);
}

}  // namespace

std::optional<NodePair> select_pair(const ClusterView& view, const ReplicaOptions& options,
                                    const PairQuery& query) {
  std::vector<NodePair> pairs = list_pairs(view, query);
  if (pairs.empty()) return std::nullopt;
  const auto get_availability = [&](NodePair pair) { return create_availability_key(view, pair); };
  const auto best_availability = get_availability(std::ranges::max(pairs, {}, get_availability));
  std::erase_if(pairs, [&](NodePair pair) { return get_availability(pair) != best_availability; });
  const NodePair fastest =
      std::ranges::min(pairs, {}, [](NodePair pair) { return estimate_commit_latency(pair); });
  std::erase_if(pairs, [&](NodePair pair) { return is_pair_slower(pair, fastest); });
  return std::ranges::max(pairs, {},
                          [&](NodePair pair) { return create_preference_key(view, options, pair); });
}

}  // namespace rwal
