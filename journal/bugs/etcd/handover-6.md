# handover-6: running nodes cannot fail over after a two-member etcd is reduced to one (open)

**Found by.** A model tester (handover). The fix of [quorum-4](quorum-4.md) caused it.

**How it shows.** `etcd.endpoints` lists two members. `etcdctl member remove` removes one, and the other restarts. After the primary is
killed, no failover follows, and commits stop. Nothing is lost.

**Cause.** A member that runs alone counts as another cluster, and `EtcdClusterSelector` keeps the cluster that the removed member reported last.

**Not fixed.** No fix was tried, because it was found too late to test one. The remaining member looks like one that was forced into a new
cluster. The fix of quorum-4 stays, because that bug allowed two primaries. By the code, correcting `etcd.endpoints` and restarting the
nodes before the removal avoids it.

**Test.** `handover-etcd-migration-leaves-one-member` in `tests/reproductions`, as an expected failure.
