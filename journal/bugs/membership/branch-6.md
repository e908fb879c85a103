# branch-6: a restarted node ignored a moved spare

**Found by.** A model tester of the fixes.

**How it showed.** All nodes restarted after `rwal node add` had moved a spare, and one member never connected to it.

**Cause.** The fix of operator-15 applied no replayed record that differs from the last epoch's start.

**Fix.** Such a record applies if etcd has the same address, and the last epoch's start lists that node, and this one at its own address.

**Test.** `PeerAddressTest.RestartedNodeFollowsAMoveThatEtcdConfirms`.

**Cost.** None.
