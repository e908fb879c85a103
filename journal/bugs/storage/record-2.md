# record-2: a rolling change to a lower budget left a pair without a primary

**Found by.** A model tester of recorded histories.

**How it showed.** After the standby restarted with a `log_budget` below its log's size, every epoch change timed out.

**Cause.** The candidate's uncommitted batches did not fit. A follower could exceed its budget only for a sender without a higher one,
and the trim that would make room needed the new epoch.

**Fix.** It may also exceed it for a sender that has no standby, or whose epoch is starting. That sender confirms nothing meanwhile.

**Test.** `ExcessCatchUpTest`.

**Cost.** The follower grows by the batches that it lacks.
