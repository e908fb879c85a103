# other-3: a removed node was admitted just after a restart of all nodes

**Found by.** A model tester of the recorded bugs.

**How it showed.** After a removal and an immediate restart of all nodes, status briefly showed the removed node as synchronized.

**Cause.** Only a later batch records that a batch is committed. After the restart, the removal in the last batch therefore applied only when
the next epoch was active. Until then the node was a peer, and its key had its rights.

**Fix.** A restarted node also refuses the nodes that its uncommitted batches remove, until those are committed or truncated.

**Test.** `RemovedNodeTest.StaysExcludedIfAllNodesRestartDirectlyAfterTheRemoval`.

**Cost.** After a restart, a removal with an unknown outcome excludes a spare on the nodes that have its record, as a confirmed one does.
