#include "replica/failover/slowness.h"

#include <algorithm>

#include "replica/failover/latency_window.h"

namespace rwal {
namespace {

/// A lower latency does not justify an epoch change, whatever its ratio to that of another node.
constexpr Duration kMinSlowLatency = std::chrono::milliseconds(5);
/// Flush times vary with the load by up to this factor, and queues by the next.
constexpr int kSlowNodeRatio = 3;
constexpr int kSlowRatio = 4;
/// On a connection with little traffic, such as a client's, a lost segment waits at least this long.
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
/// A delay above this is a standing queue or a retransmission timeout, and not jitter.
constexpr Duration kLongDelay = kRetransmissionTimeout / 2;
/// From 1% on, retransmissions determine the p99 latency. A single burst of loss does not count.
constexpr PacketLoss kSustainedLoss{0.01, 5 * LatencyWindow::kInterval};
constexpr PacketLoss kPeakLoss{kSustainedLoss.fraction / kSlowRatio, LatencyWindow::kInterval};

/// A message and its answer each wait for a thread on both nodes, which is not the fault of the link.
Duration estimate_scheduling_delay(NodePair pair) {
  return 2 * (pair.primary->state.network.scheduling_delay + pair.standby->state.network.scheduling_delay);
}

/// Returns the part of the minimum round trip that the link has certainly caused.
Duration estimate_min_round_trip(NodePair pair) {
  Duration round_trip = pair.get_link().round_trip;
  if (!pair.is_overloaded()) return round_trip;
  for (const NodeView* node : {pair.primary, pair.standby}) {
    // A node delays the heartbeats of all its links alike.
    const NetworkHealth& network = node->state.network;
    round_trip -= std::min(2 * network.scheduling_delay,
                           network.min_round_trip > Duration{} ? network.min_round_trip : Duration::max());
  }
  return std::max(Duration{}, round_trip);
}

Duration estimate_link_delay(NodePair pair, Evidence evidence) {
  const LinkHealth link = pair.get_link();
  if (evidence == Evidence::kRoundTrip) return link.round_trip;
  const bool is_peak = evidence == Evidence::kPeak;
  // The queue of an overloaded node is no evidence against its link, but does keep the node from taking more
  // roles.
  Duration delay = !is_peak && pair.is_overloaded()
                       ? estimate_min_round_trip(pair)
                       : std::max(link.round_trip, (is_peak ? link.peak_stream_delay : link.stream_delay) -
                                                       estimate_scheduling_delay(pair));
  const PacketLoss& min_loss = is_peak ? kPeakLoss : kSustainedLoss;
  for (const PacketLoss& loss : {link.loss, pair.standby->get_link(pair.primary->member.node).loss}) {
    if (loss.fraction >= min_loss.fraction && loss.duration >= min_loss.duration)
      delay = std::max(delay, kRetransmissionTimeout);
  }
  return delay;
}

/// A commit waits for up to two flushes.
Duration estimate_disk_delay(NodePair pair) { return 2 * estimate_node_delay(pair.get_slower_node()); }

/// Returns the link delay that is much longer than `normal_delay`, and doubles the latency of `pair`.
Duration get_slow_threshold(NodePair pair, Duration normal_delay) {
  return std::max(kMinSlowLatency, estimate_disk_delay(pair) + kSlowRatio * normal_delay);
}

}  // namespace

const NodeView& NodePair::get_slower_node() const {
  return estimate_node_delay(*primary) > estimate_node_delay(*standby) ? *primary : *standby;
}

Duration estimate_node_delay(const NodeView& node) {
  const Heartbeat& state = node.state;
  return std::max({state.disk.flush_latency, state.disk.recurring_stall, state.network.recurring_pause});
}

Duration estimate_commit_latency(NodePair pair, Evidence evidence) {
  return estimate_disk_delay(pair) + estimate_link_delay(pair, evidence);
}

Duration get_link_delay(const NodeView& primary, const NodeView& node) {
  return estimate_link_delay({&primary, &node}, Evidence::kSustained);
}

bool is_pair_slower(NodePair pair, NodePair alternative) {
  return estimate_commit_latency(pair) > 2 * estimate_commit_latency(alternative) &&
         (is_node_slower(pair.get_slower_node(), alternative.get_slower_node()) ||
          has_slower_link(pair, alternative));
}

bool is_node_slower(const NodeView& node, const NodeView& other) {
  return estimate_node_delay(node) > std::max(kMinSlowLatency, kSlowNodeRatio * estimate_node_delay(other));
}

bool has_slower_link(NodePair pair, NodePair alternative) {
  const Duration delay = estimate_link_delay(pair, Evidence::kSustained);
  const Duration other_delay = estimate_link_delay(alternative, Evidence::kSustained);
  if (other_delay >= std::min(delay, kRetransmissionTimeout)) return false;
  // Zero means that the round trip is unknown. It varies little, so a long one needs no margin for noise.
  if (const Duration round_trip = alternative.get_link().round_trip;
      round_trip > Duration{} &&
      estimate_min_round_trip(pair) >
          round_trip + std::max(kMinSlowLatency, estimate_commit_latency(alternative, Evidence::kRoundTrip)))
    return true;
  // Comparing with the peak keeps two links that both lose packets from replacing each other.
  const Duration peak_delay = estimate_link_delay(alternative, Evidence::kPeak);
  // A relay carries only what the standby has received, so the primary cannot cause its queue.
  const bool is_standby_at_fault = pair.primary == alternative.primary &&
                                   estimate_link_delay({pair.standby, alternative.standby}, Evidence::kPeak) >
                                       std::max(kLongDelay, delay / 2);
  // The catch-up of a spare queues for half as long as `delay` on a link that is twice as fast.
  if (delay > kLongDelay && (is_standby_at_fault || peak_delay < std::min(delay / 2, kRetransmissionTimeout)))
    return delay > get_slow_threshold(alternative, other_delay);
  return peak_delay < kRetransmissionTimeout && delay > get_slow_threshold(alternative, peak_delay);
}

bool may_link_be_slow(NodePair pair) {
  return estimate_link_delay(pair, Evidence::kSustained) > kMinSlowLatency;
}

bool is_link_congested(NodePair pair) {
  return estimate_link_delay(pair, Evidence::kSustained) >
         get_slow_threshold(pair, pair.get_link().round_trip);
}

Duration compute_stream_allowance(const NodeView& node, Duration elapsed) {
  if (node.state.disk.is_stalled) return elapsed;
  if (node.is_congested) return elapsed - elapsed / kOverloadDelayFactor;
  return node.state.disk.is_responsive ? Duration{} : elapsed / 2;
}

bool is_primary_link_full(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  const NodePair members{&primary, &standby};
  const NodePair alternative{&primary, &spare};
  return std::min(get_link_delay(primary, standby), estimate_link_delay(alternative, Evidence::kPeak)) >
             get_slow_threshold(members, {}) + 2 * members.get_link().round_trip &&
         !has_slower_link(members, alternative);
}

bool is_relay_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  // The link to the standby carries the same load, and shows what delay is normal for it.
  const NodePair members{&primary, &standby};
  const Duration standby_delay = estimate_link_delay(members, Evidence::kPeak);
  // If batches queue on it, the primary has no bandwidth for a second copy.
  return standby_delay <= get_slow_threshold(members, members.get_link().round_trip) &&
         get_link_delay(standby, spare) >
             get_slow_threshold({&primary, &spare}, std::max(standby_delay, get_link_delay(primary, spare)));
}

}  // namespace rwal
