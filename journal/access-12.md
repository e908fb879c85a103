# access-12: `can_fail_over` is true although no batch can reach the spare

A model tester of certificates and access found it. The path from the standby to the spare dropped packets above 1,400 bytes.
Status had no problem, and a crash of the primary stopped all commits.

**Cause.** Heartbeats were the only evidence of a working path, and they fit into a small packet.

**Fix.** The first heartbeat of a connection, and one every 2 s, has 9,000 bytes of padding. Such a path then counts as
disconnected, for status and for failover alike.

The suggested fix, a problem from a stalled relay until it progresses, was not built: an idle log would neither raise nor clear
it.

**Test.** `DroppedFrameTest.PathThatDropsLargePacketsIsReportedUntilItIsRepaired`.

**Cost.** 4.5 kB/s for each direction between two nodes. Nodes whose path drops large packets no longer form a pair, even for
small commits.
