#pragma once

#include "replica/failover/cluster_view.h"

// Problems that show only in a comparison of nodes.

namespace rwal {

/// The kinds of the problems during which a node holds the swaps of its catalog logs.
constexpr const char* kStaleCatalogProblem = "etcd_catalog_stale";
constexpr const char* kUnreadableCatalogProblem = "etcd_catalog_unreadable";
constexpr const char* kNoQuorumProblem = "no_quorum";

/// These do not set `Problem::prevents_failover`, since an idle log has no tick that would publish their end.
inline bool holds_catalog_swaps(const Problem& problem) {
  return problem.kind == kStaleCatalogProblem || problem.kind == kUnreadableCatalogProblem ||
         problem.kind == kNoQuorumProblem;
}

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
