# pair-1: an etcd member that was restored alone allowed two primaries

**Found by.** A model tester of failover, storage and etcd (pair).

**How it showed.** The first etcd member was restored alone from a backup, so it was a cluster of its own that had the key. Status named the
endpoint as failing, but every node used it. With four nodes and a partition, both sides confirmed different commits at lsn=1. With a stale backup, a kill of the
primary stopped the log although etcd's majority was healthy. Script: `pair-restored-etcd-member-allows-two-primaries`.

**Cause.** Any response with the key was final. The member monitor compared cluster ids, but only for the status.

**Fix.** `EtcdClusterSelector` keeps the last `cluster_id` of each endpoint, for all connections of a process. The transport accepts only responses of the cluster
of a majority, and asks further endpoints until there is one. Half suffice if no other cluster has the key, because two endpoints must survive the failure of one.

A lone member that keeps the `cluster_id` is [quorum-4](quorum-4.md).

**Test.** `UsesOnlyClusterOfMostEndpointsIfAnotherHasTheRecord`, which failed without the fix, and `EtcdClusterSelectorTest`.

**Cost.** The first request of a process goes to two of three endpoints in turn. With a password, so does the authentication. If more than half of the endpoints
fail, a node does not start and a command fails, even if etcd has a majority elsewhere: that cannot be told from a restored member behind a partition.
With two endpoints of which one is silent, the first request takes 1 s.
