#pragma once

#include "replica/failover/cluster_view.h"

// Problems that show only in a comparison of nodes.

namespace rwal {

/// On the primary. Returns why commits would not resume promptly after the loss of one of the members.
std::optional<Problem> find_failover_problem(const ClusterView& view);
/// On the primary. Appends the pairs of peers that do not reach each other, and the slow links.
void append_link_problems(const ClusterView& view, std::vector<Problem>& problems);
/// On the primary. Appends the nodes whose disks have recurring stalls.
void append_stall_problems(const ClusterView& view, std::vector<Problem>& problems);
/// Appends the peers whose name a second process uses.
void append_duplicate_problems(const ReplicaOptions& options, const PeerTable& peers,
                               std::vector<Problem>& problems);
/// Appends each of `ReplicaOptions::shared_settings` that has another value on a peer.
void append_setting_problems(const ReplicaOptions& options, const PeerTable& peers,
                             std::vector<Problem>& problems);

}  // namespace rwal
