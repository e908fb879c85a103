# quorum-1: a running client never followed a cluster that had moved

**Found by.** A model tester of the fixes to failover and etcd. The fix of [assumption-2](../recovery/assumption-2.md) caused it.

**How it showed.** After `rwal node add` for each node, a stop of all and a start at the new addresses, each commit was refused with
`unavailable` until the client restarted.

**Cause.** Each moved node lists all others at new addresses, so the client took it for a node of a copy.

**Fix.** If a running node replaces the address at which another node has answered, the client accepts the new address. A copy's stale entry
never changes in that way.

**Failed attempt.** Accepting an answer whose addresses had all been listed before did not pass the script. Nodes list a new address only once
its node has stopped, so no node lists that of the last one.

**Test.** `TopologyWatcherTest.FollowsClusterThatMovesAtOnceAfterListingOneNewAddress`, which failed without the fix, and
`DoesNotFollowACopyWhoseNodesListOnlySomeAddressesOfTheOriginal`.

**Cost.** None.
