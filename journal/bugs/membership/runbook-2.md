# runbook-2: a new node that listed one peer did not join

**Found by.** A model tester of the operator's runbooks.

**How it showed.** If the listed peer was not the primary, the node never synchronized. If it was, the standby could not fail over to the node.

**Cause.** Nodes knew only the peers of their configuration, of node records and of received hellos. The initial nodes have no records.

**Fix.** A heartbeat names the sender's connected peers that the receiver does not hear, and the receiver dials those for which it has no
address. After a restart without the listed peer, a node takes the members' addresses from its last epoch, unless that epoch has another
address for the node itself, as in a copy.

**Test.** `JoiningNodeTest`, and `test_standby_that_lists_only_the_primary_can_fail_over`. That one replaces a test that expected the
problem and `rwal node add`. `DroppedFrameTest` covers the status of a standby and a spare that are disconnected.

**Cost.** One field of the heartbeat, which is empty in a healthy cluster. A listed peer of 0.3 does not send it.
