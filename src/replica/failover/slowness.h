#pragma once

#include "replica/failover/peer_table.h"

// Estimates the commit latency of a pair of nodes, and compares pairs. See journal/pair-selection.md.

namespace rwal {

struct NodePair {
  const NodeView* primary = nullptr;
  const NodeView* standby = nullptr;

  [[nodiscard]] bool contains(const NodeView& node) const { return primary == &node || standby == &node; }
  [[nodiscard]] LinkHealth get_link() const { return primary->get_link(standby->member.node); }
  [[nodiscard]] bool is_overloaded() const {
    return primary->state.network.is_overloaded || standby->state.network.is_overloaded;
  }
  /// By `estimate_node_delay`. The standby, if they are equal.
  [[nodiscard]] const NodeView& get_slower_node() const;
  friend bool operator==(const NodePair&, const NodePair&) = default;
};

/// Which measurements of a link an estimate uses.
enum class Evidence : uint8_t {
  kRoundTrip,  ///< The minimum round trip, which varies little.
  kSustained,  ///< Also the queueing and the packet loss that have lasted.
  kPeak,       ///< Also brief queueing and loss.
};

/// Returns the longest of the flush latency, the recurring stalls and the recurring pauses of `node`.
Duration estimate_node_delay(const NodeView& node);
/// Returns the latency of a slow commit: twice the delay of the slower node, and that of the link.
Duration estimate_commit_latency(NodePair pair, Evidence evidence = Evidence::kSustained);
/// Returns the lasting round trip from `primary` to `node`, with queueing and retransmissions.
Duration get_link_delay(const NodeView& primary, const NodeView& node);

/// Returns true if `alternative` would commit at least twice as fast as `pair`, and the difference of their
/// nodes or their links is beyond the noise of the measurements.
bool is_pair_slower(NodePair pair, NodePair alternative);
bool is_node_slower(const NodeView& node, const NodeView& other);
bool has_slower_link(NodePair pair, NodePair alternative);
/// Returns false if `has_slower_link` is false for any alternative.
bool may_link_be_slow(NodePair pair);
/// Returns true if queueing or packet loss makes the link much slower than its round trip.
bool is_link_congested(NodePair pair);

/// Returns the part of `elapsed` that does not count toward the timeout of a stream to `node`, because its
/// disk or a congestion may be the cause of the delay.
Duration compute_stream_allowance(const NodeView& node, Duration elapsed);
/// Returns true if batches queue on the links from `primary` to both `standby` and `spare`.
bool is_primary_link_full(const NodeView& primary, const NodeView& standby, const NodeView& spare);
/// Returns true if the link from `standby` to `spare` is much slower than both links of `primary`, and those
/// have no queue.
bool is_relay_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare);

}  // namespace rwal
