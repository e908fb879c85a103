# runbook-11: rwal recover readmitted a removed node, and rwal etcd rebuild dropped the removal

**Found by.** A model tester of the manual's procedures, as two leads.

**How it showed.** After a recovery from a directory that was older than `rwal node remove`, the removed node's key could read the history.
A rebuilt record had no `removed_nodes` until the next epoch change, so the check of [known-36](../membership/known-36.md) had no effect.

**Cause.** The recovery took node records only from the kept part of its directory. The rebuild did not read the removals in the nodes' status.

**Fix.** The rebuild adds the removals that the primary reports, or without one, those of any node. A restarted node also reports a removal in its
last batch. The recovery appends a record for each removal
in etcd's record, in the archive's later batches and in the discarded part of the directory, and its preview lists them. As for
[a restore](operator-21.md), configured nodes without TLS are exempt. So is the node on which the operator recovers, with a warning.
A node whose own directory holds its removal stays removed: it passes its log to two other nodes and leaves, as the preview says.
A removal of which no copy survives is lost like the commits around it.

**Test.** `test_recover_keeps_a_removal_that_its_directory_lacks` in `cluster/test_ended_branches.py`, and
`RebuildTest.RecordsTheRemovalsThatTheNodesReport`.

**Cost.** A record from a backup can name a node that was added again, which then needs another `rwal node add`. The recovery refuses
if the removals leave no configured node in another rack.
