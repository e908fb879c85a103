# access-12: `can_fail_over` is true although no batch can reach the spare

A model tester of certificates and access found it. The path from the standby to the spare dropped packets above 1,400 bytes.
Status had no problem, and a crash of the primary stopped all commits.

**Cause.** Heartbeats were the only evidence of a working path, and they fit into a small packet.

**Fix.** The first heartbeat of a connection, and one every 2 s, is padded to the largest TCP segment seen on the path, from 1,500
to 9,000 bytes. Such a path then counts as disconnected, for status and for failover alike.

A fixed padding of 9,000 bytes failed: on a full link of 80 kB/s it delayed heartbeats beyond `failure_timeout`. The suggested
fix, a problem from a stalled relay until it progresses, was not built: an idle log would neither raise nor clear it.

**Test.** `DroppedFrameTest.PathThatDropsLargePacketsIsReportedUntilItIsRepaired` and `HeartbeatPaddingTest`.

**Cost.** 750 B/s for each direction between two nodes, and 4.5 kB/s with jumbo frames. Nodes whose path drops large packets no
longer form a pair, even for small commits.
