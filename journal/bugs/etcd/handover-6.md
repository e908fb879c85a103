# handover-6: running nodes cannot fail over after a two-member etcd is reduced to one

**Found by.** A model tester (handover). The fix of [quorum-4](quorum-4.md) caused it.

**How it shows.** `etcd.endpoints` lists two members. `etcdctl member remove` removes one, and the other restarts. After the primary is
killed, no failover follows, and commits stop. Nothing is lost.

**Cause.** A member that runs alone counts as another cluster, and `EtcdClusterSelector` keeps the cluster that the removed member reported last.

**Fix.** If two endpoints have last listed exactly two members, a cluster of one of them is accepted as their continuation. That member has every
write, and the other has no quorum without it, so the two primaries of quorum-4 cannot occur. A first idea was to observe that the member had not
restarted since it had a peer. The script restarts it within a fraction of a second, so no node would see that.

**Test.** `handover-etcd-migration-leaves-one-member` in `tests/reproductions`.
