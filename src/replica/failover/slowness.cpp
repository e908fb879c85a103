#include "replica/failover/slowness.h"

#include <algorithm>

#include "replica/failover/latency_window.h"

namespace rwal {
namespace {

/// A lower latency does not justify an epoch change, whatever its ratio to that of another node.
constexpr Duration kMinSlowLatency = std::chrono::milliseconds(5);
constexpr int kSlowRatio = 4;
/// On a connection with little traffic, such as a client's, a lost segment waits at least this long.
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
/// A delay above this is a standing queue or a retransmission timeout, and not jitter.
constexpr Duration kLongDelay = kRetransmissionTimeout / 2;

/// How much evidence makes a link count as slow.
struct Evidence {
  Duration LinkHealth::*stream_delay;
  PacketLoss min_loss;
};

/// From 1% on, retransmissions determine the p99 latency. A single burst of loss does not count.
constexpr Evidence kSustained{&LinkHealth::stream_delay, {0.01, 5 * LatencyWindow::kInterval}};
constexpr Evidence kPeak{&LinkHealth::peak_stream_delay,
                         {kSustained.min_loss.fraction / kSlowRatio, LatencyWindow::kInterval}};

Duration estimate_delay(const NodeView& primary, const NodeView& node, const Evidence& evidence) {
  const LinkHealth link = primary.get_link(node.member.node);
  // A batch and its acknowledgment each wait for a thread on both nodes, which is not the fault of the link.
  const Duration scheduling_delay =
      2 * (primary.state.network.scheduling_delay + node.state.network.scheduling_delay);
  Duration delay = std::max(link.round_trip, link.*evidence.stream_delay - scheduling_delay);
  for (const PacketLoss& loss : {link.loss, node.get_link(primary.member.node).loss}) {
    if (loss.fraction >= evidence.min_loss.fraction && loss.duration >= evidence.min_loss.duration)
      delay = std::max(delay, kRetransmissionTimeout);
  }
  return delay;
}

/// A commit waits for up to two flushes.
Duration get_disk_delay(const NodeView& first, const NodeView& second) {
  return 2 * std::max(first.state.disk.flush_latency, second.state.disk.flush_latency);
}

/// Returns the link delay at which the pair of `first` and `second` would commit at least twice as fast.
Duration get_slow_threshold(const NodeView& first, const NodeView& second, Duration round_trip) {
  return std::max(kMinSlowLatency, get_disk_delay(first, second) + kSlowRatio * round_trip);
}

/// Like `get_slow_threshold`, for minimum round trips. They vary little, so a long one needs no margin.
Duration get_round_trip_threshold(const NodeView& first, const NodeView& second) {
  const Duration round_trip = first.get_link(second.member.node).round_trip;
  return std::min(get_slow_threshold(first, second, round_trip),
                  round_trip + std::max(2 * kMinSlowLatency, get_disk_delay(first, second) + round_trip));
}

/// Returns true if the minimum round trips of `node` to `first` and `second` are both much longer than that
/// between those two.
bool has_long_round_trips(const NodeView& node, const NodeView& first, const NodeView& second) {
  // Zero means that the round trip is unknown.
  return first.get_link(second.member.node).round_trip > Duration{} &&
         std::min(first.get_link(node.member.node).round_trip, second.get_link(node.member.node).round_trip) >
             get_round_trip_threshold(first, second);
}

/// Returns the delay of the links of `primary` at which `standby` and `spare` could be a better pair.
Duration get_switchover_threshold(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  if (has_long_round_trips(primary, standby, spare)) return get_round_trip_threshold(standby, spare);
  const Duration idle_threshold =
      get_slow_threshold(standby, spare, standby.get_link(spare.member.node).round_trip);
  // A relay shows what delay and loss are normal at this load. That does not excuse a queue of any length.
  return std::max(idle_threshold,
                  std::min(get_slow_threshold(standby, spare, estimate_delay(standby, spare, kPeak)),
                           kRetransmissionTimeout));
}

bool do_primary_links_exceed(const NodeView& primary, const NodeView& standby, const NodeView& spare,
                             Duration threshold) {
  return std::min(get_link_delay(primary, standby), estimate_delay(primary, spare, kPeak)) > threshold &&
         !has_slower_link(primary, standby, spare);
}

}  // namespace

bool has_only_stalled_disk(const NodeView& node, const NodeView& other) {
  return node.state.disk.is_stalled && !other.state.disk.is_stalled;
}

bool has_slower_disk(const NodeView& node, const NodeView& other) {
  return node.state.disk.flush_latency >
         std::max(kMinSlowLatency, kSlowRatio * other.state.disk.flush_latency);
}

Duration compute_disk_allowance(const NodeView& node, Duration elapsed) {
  if (node.state.disk.is_stalled) return elapsed;
  return node.state.disk.is_responsive ? Duration{} : elapsed / 2;
}

Duration get_link_delay(const NodeView& primary, const NodeView& node) {
  return estimate_delay(primary, node, kSustained);
}

bool has_two_slow_links(const NodeView& primary, const NodeView& node, const NodeView& other) {
  const Duration delay = get_link_delay(primary, node);
  const Duration other_delay = get_link_delay(primary, other);
  if (other_delay >= std::min(delay, kRetransmissionTimeout)) return false;
  // A relay carries only what `node` has received, so `primary` cannot cause its queue.
  return has_long_round_trips(node, primary, other) ||
         (delay > std::max(kLongDelay, get_slow_threshold(primary, other, other_delay)) &&
          estimate_delay(node, other, kPeak) > std::max(kLongDelay, delay / 2));
}

bool has_slower_link(const NodeView& primary, const NodeView& node, const NodeView& other) {
  if (has_two_slow_links(primary, node, other)) return true;
  // Comparing with the peak keeps two links that both lose packets from replacing each other.
  const Duration peak_delay = estimate_delay(primary, other, kPeak);
  const Duration delay = get_link_delay(primary, node);
  // A probe sends the batches of about `delay` at once. They queue for half as long on a link twice as fast.
  const bool is_burst = delay > kLongDelay && peak_delay < delay / 2;
  return peak_delay < kRetransmissionTimeout &&
         delay > get_slow_threshold(primary, other, is_burst ? get_link_delay(primary, other) : peak_delay);
}

bool is_standby_link_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  return get_link_delay(primary, standby) > get_switchover_threshold(primary, standby, spare);
}

bool are_primary_links_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  return do_primary_links_exceed(primary, standby, spare, get_switchover_threshold(primary, standby, spare));
}

bool is_primary_link_full(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  return do_primary_links_exceed(
      primary, standby, spare,
      get_slow_threshold(primary, standby, {}) + 2 * primary.get_link(standby.member.node).round_trip);
}

bool is_relay_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare) {
  // The link to the standby carries the same load, and shows what delay is normal for it.
  const Duration standby_delay = estimate_delay(primary, standby, kPeak);
  // If batches queue on it, the primary has no bandwidth for a second copy.
  return standby_delay <=
             get_slow_threshold(primary, standby, primary.get_link(standby.member.node).round_trip) &&
         get_link_delay(standby, spare) >
             get_slow_threshold(primary, spare, std::max(standby_delay, get_link_delay(primary, spare)));
}

}  // namespace rwal
