#include "replica/failover/feed_policy.h"

#include <algorithm>

#include "replica/failover/latency_window.h"
#include "replica/failover/slowness.h"

namespace rwal {
namespace {

/// The time for a queue to drain, and then for its delays to leave the measurements.
constexpr Duration kSettlingTime = 2 * LatencyWindow::kLength;
constexpr Duration kMinBackoff = 2 * kSettlingTime;
constexpr Duration kMaxBackoff = 8 * kMinBackoff;

BatchIndex get_committed_index(const NodeView& node) {
  return std::min(node.state.log.commit_batch_index, node.state.log.end.batch_index);
}

bool can_relay(const ClusterView& view, const NodeView& standby, const NodeView& spare) {
  const auto is_ready = [&](const NodeView& node) {
    return node.state.has_leader && node.state.fence_epoch == view.get_self().state.fence_epoch;
  };
  return is_ready(standby) && is_ready(spare) && are_connected(standby, spare) && !view.needs_reseed(spare);
}

}  // namespace

void FeedPolicy::Backoff::start_period(TimePoint now) {
  duration = now - end_time > kMaxBackoff ? kMinBackoff : std::clamp(2 * duration, kMinBackoff, kMaxBackoff);
  end_time = now + duration;
}

void FeedPolicy::evaluate(const ClusterView& view, LinkLoad link_load) {
  link_load_ = link_load;
  const Heartbeat& state = view.get_self().state;
  if (std::exchange(epoch_, state.fence_epoch) != state.fence_epoch) {
    spares_.clear();
    feeds_.clear();
  }
  const NodeView* standby =
      state.role == Role::kPrimary ? view.find_node(state.active->get_standby().node) : nullptr;
  SpareFeeds feeds;
  if (standby != nullptr && view.is_continuous(*standby) && !standby->state.disk.is_stalled) {
    for (const NodeView* node : view.get_nodes()) {
      if (!view.is_continuous(*node)) feeds[node->member.node] = select_feed(view, *standby, *node);
    }
  }
  feeds_ = std::move(feeds);
}

std::vector<std::string> FeedPolicy::list_relayed_spares() const {
  std::vector<std::string> nodes;
  for (const auto& [node, feed] : feeds_) {
    if (feed == SpareFeed::kRelayed) nodes.push_back(node);
  }
  return nodes;
}

bool FeedPolicy::has_recently_shed_load() const { return shed_time_ && now_ - *shed_time_ < kSettlingTime; }

bool FeedPolicy::is_shedding(const std::string& node) const {
  const auto spare = spares_.find(node);
  return spare != spares_.end() && now_ < spare->second.shedding.end_time;
}

SpareFeed FeedPolicy::select_feed(const ClusterView& view, const NodeView& standby, const NodeView& node) {
  const NodeView& primary = view.get_self();
  const std::string& name = node.member.node;
  const auto previous_feed = feeds_.find(name);
  const auto had_feed = [&](SpareFeed feed) {
    return previous_feed != feeds_.end() && previous_feed->second == feed;
  };
  Spare& spare = spares_[name];
  const BatchIndex index = get_committed_index(node);
  spare.progress_time += compute_stream_allowance(node, now_ - std::exchange(spare.evaluation_time, now_));
  if (std::exchange(spare.committed_index, index) != index || index >= get_committed_index(standby) ||
      !had_feed(SpareFeed::kRelayed)) {
    spare.progress_time = now_;
  }
  if (!node.state.is_synchronized || !are_connected(standby, node)) spare.disturbance_time = now_;

  const bool is_relay_possible = can_relay(view, standby, node);
  if (is_relay_possible && now_ >= spare.relay_suspension.end_time) {
    const std::string_view fault =
        had_feed(SpareFeed::kRelayed) ? find_relay_fault(primary, standby, node) : "";
    if (fault.empty()) return SpareFeed::kRelayed;
    spare.relay_suspension.start_period(now_);
    observer_.log(Severity::kWarning, "feeding node={} directly for {}s: its stream from node={} {}", name,
                  to_seconds(spare.relay_suspension.duration), standby.member.node, fault);
  }
  // A catch-up fills any link. It continues unless it takes bandwidth that commits need, whose queue then
  // grows.
  const bool may_shed = primary.get_link(name).was_synchronized ||
                        get_link_delay(primary, standby) > options_.failure_timeout / 4;
  if (had_feed(SpareFeed::kDirect) && may_shed && is_primary_link_full(primary, standby, node)) {
    shed_time_ = now_;
    spare.shedding.start_period(now_);
    observer_.log(Severity::kWarning, "not feeding node={} for {}s: the link of this node is full", name,
                  to_seconds(spare.shedding.duration));
  }
  if (!is_shedding(name)) return SpareFeed::kDirect;
  return is_relay_possible ? SpareFeed::kRelayed : SpareFeed::kWithheld;
}

std::string_view FeedPolicy::find_relay_fault(const NodeView& primary, const NodeView& standby,
                                              const NodeView& node) const {
  const Spare& spare = spares_.at(node.member.node);
  if (now_ - spare.progress_time >= options_.failure_timeout + 2 * options_.get_report_interval())
    return "has stalled";
  if (link_load_ == LinkLoad::kSaturated) return "";
  const bool is_falling_behind =
      !node.state.is_synchronized && primary.get_link(node.member.node).is_falling_behind;
  // Only a stream from the primary can show which member has the slow link.
  if (is_falling_behind && get_link_delay(primary, standby) > options_.failure_timeout / 2)
    return "falls behind";
  // The delay of a catch-up is that of its own queue, and the delay after a partition that of the partition.
  const bool is_delay_meaningful =
      is_falling_behind || (link_load_ == LinkLoad::kLight && now_ - spare.disturbance_time > kSettlingTime);
  return is_delay_meaningful && is_relay_slow(primary, standby, node) ? "is slow" : "";
}

}  // namespace rwal
