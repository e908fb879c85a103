# quorum-2: the standby did not replace a full primary that was cut from the spare

**Found by.** A model tester of the fixes of failover and etcd (quorum), in the fix of [history-11](history-11.md).

**How it showed.** The primary's file system was full, and its link to the spare was down. It kept its role, and refused 232 of 480 commits with `log_full`.
Script: `quorum-full-primary-cut-from-spare`.

**Cause.** The takeover required a synchronized spare, and a spare without a link to the primary never is. The unit test had given it both properties.

**Fix.** The spare must be responsive, and at most 16 MiB behind.

**Limit.** With a spare that is further behind, the primary keeps its role and its smaller log, as beside any spare that is not synchronized: commits would otherwise wait for the catch-up.

**Test.** `StandbyReplacesAPrimaryWithoutSpaceOnlyIfThatDoesNotReachTheSpare`, now with an unsynchronized spare, failed without the fix.

**Cost.** None.
