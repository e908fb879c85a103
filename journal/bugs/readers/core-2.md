# core-2: the spare of a replaced primary reported its end as the tail

**Found by.** A model tester of the core, and one of the other testers' leads (lead-10).

**Symptom.** Readers stayed at lsn 1 and reported the tail, while lsn 101 was confirmed.

**Cause.** A spare counted as synchronized with any node that had the role of a primary.

**Fix.** Readers get their own flag, `Replica::is_tail_current`. A primary has it while its standby's heartbeats are recent.
Another node has it while it keeps up with recent heartbeats of such a primary. The failover policy keeps the old flag, because it
must find a spare that has caught up with a primary without a standby.

**Elsewhere.** Searches by time (client-4) and queries (history-5) trusted a node in the same way.

**Test.** `ReaderFaultTest.SpareOfPrimaryWithoutStandbyReportsNoTail`.

**Cost.** One field in heartbeats. While the log has no standby, readers of a spare get `unavailable` at its end, as those of the
primary did.
