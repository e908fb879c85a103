# quorum-4: an etcd member with `--force-new-cluster` behind a partition allowed two primaries

**Found by.** A model tester of the fixes of failover and etcd (quorum). It is a variant of [pair-1](pair-1.md).

**How it showed.** The primary's host and a spare were cut from the other two hosts, and the etcd member there was restarted with `--force-new-cluster`. Both sides confirmed different
commits at lsn=1. Script: `quorum-forced-etcd-member-allows-two-primaries`. Without a partition, the other members end by themselves.

**Cause.** The member keeps its `cluster_id`, and the nodes remembered the same one for the silent endpoints.

**Fix.** With several endpoints, the first response of each connection and of each Raft term counts only after the same endpoint has listed its members. A cluster of one member is
identified by that member's id too, so it has a majority only if most endpoints lead to it.

**Rejected.** Reading each swap back from a majority of the endpoints would cover every split, but no failover would work while a node reaches only one of them.

**Limit.** A forced cluster to which the operator adds members at other addresses is not recognized, nor is one whose member list is denied. Those remain under the assumption that etcd is linearizable.

**Test.** `RejectsMemberThatIsForcedToBeClusterOfItsOwn`, which failed without the fix, and `AcceptsSingleMemberAtSeveralEndpoints` for the safe case.

**Cost.** One more round trip after a new connection or an election, and for each request to a single member that has several endpoints. After a forced cluster, failovers wait until a
second member has joined, or `etcd.endpoints` is corrected.
