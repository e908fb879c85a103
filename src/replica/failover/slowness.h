#pragma once

#include "replica/failover/peer_table.h"

// Compares the disks and the links of nodes. See journal/slow-links.md.

namespace rwal {

/// Returns true if the disk of `node` is stalled and that of `other` is not.
bool has_only_stalled_disk(const NodeView& node, const NodeView& other);
/// Returns true if the flushes of `node` are so much slower than those of `other` that `other` should replace
/// it.
bool has_slower_disk(const NodeView& node, const NodeView& other);

/// Returns the part of `elapsed` that does not count toward the timeout of a stream to `node`, because its
/// disk may be the cause of the delay.
Duration compute_disk_allowance(const NodeView& node, Duration elapsed);

/// Returns the lasting round trip from `primary` to `node`, with queueing and retransmissions.
Duration get_link_delay(const NodeView& primary, const NodeView& node);
/// Returns true if the links of `node` to `primary` and `other` are both slow, and the third link is not.
/// That identifies `node` without a probe.
bool has_two_slow_links(const NodeView& primary, const NodeView& node, const NodeView& other);
/// Returns true if the link from `primary` to `node` is so much slower than that to `other` that `other`
/// should replace it.
bool has_slower_link(const NodeView& primary, const NodeView& node, const NodeView& other);
/// Returns true if the link from `primary` to `standby` is much slower than that from `standby` to `spare`.
bool is_standby_link_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare);
/// Returns true if the links from `primary` to both `standby` and `spare` are much slower than the link
/// between those two. That link carries only what the first one has delivered, so only a trial shows whether
/// it is faster.
bool are_primary_links_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare);
/// Returns true if batches queue on the links from `primary` to both `standby` and `spare`.
bool is_primary_link_full(const NodeView& primary, const NodeView& standby, const NodeView& spare);
/// Returns true if the link from `standby` to `spare` is much slower than both links of `primary`, and those
/// have no queue.
bool is_relay_slow(const NodeView& primary, const NodeView& standby, const NodeView& spare);

}  // namespace rwal
