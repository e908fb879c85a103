# pair-1: nodes change epochs in an endpoint that they report as "another etcd cluster": two primaries confirm

**Found by.** A model tester of failover, storage and etcd. **Open:** no fix has been tried yet.

Script: pair-restored-etcd-member-allows-two-primaries. Variant of the bug that eb078fc fixes.
- Promise: P3; docs/etcd.md "An endpoint of another etcd cluster ... counts as failing". Caveat: a split etcd is arguably outside "etcd is linearizable" (guarantees.md), and it takes an operator's mistake.
- Trigger: the first etcd member is restored alone from a backup (`etcdctl snapshot restore` on one machine), so it is a cluster of its own that HAS the key.
- Effect: status names the endpoint as failing, but every node still uses it. (a) Current backup, 3 nodes: four failovers were written only to it; the real majority stayed at epoch 1. (b) With 4 nodes and a partition {n1,n4,copy} | {n2,n3,majority}, both sides confirm different commits at lsn=1. (c) Stale backup, 3 nodes: a kill of the primary stops the log although the etcd majority is healthy; the restarted node takes the role `stopped`.
- Cause: src/metadata/etcd_transport.cpp, classify_completion: any 200 response with "kvs" is final. The cluster id that EtcdMemberMonitor::select_cluster_id finds is only reported, never given to the transport.
- Possible fix: accept a response only if its header.cluster_id is that of a majority of the endpoints (cached). This would fix pair-3 too.
- Suggested rank: 3 (the effect is rank 1, the trigger is at the edge of the assumptions).
- Repeated 3 of 3 (variant a once; variant c 2 of 2, and its control holds); --control gives 0.
