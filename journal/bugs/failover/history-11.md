# history-11: a stalled primary that did not reach the spare was never replaced

**Found by.** A model tester of recorded histories (history). It is a variant of [core-1](core-1.md).

**How it showed.** The link between the primary and the spare was down, and then the primary's disk stalled. No commit was confirmed until the primary was killed, although the standby
and the spare reached each other and etcd. Script: `history-stalled-primary-cut-from-spare`.

**Cause.** Only the primary could start the replacement of a running primary, and it took the standby's next partner from its own view.

**Fix.** `propose_unrequested_takeover`: the standby takes over by itself from a primary that reports a stall and requests no handover that it can follow. It waits one `failure_timeout` longer
than the primary would. It does the same for a primary without space that does not reach its partner.

**Limit.** A primary that is merely slow keeps its role while it reaches no spare, because no node can compare the links.

**Test.** `DisconnectedSpareTest` and `StandbyReplacesAPrimaryWithoutSpaceOnlyIfThatDoesNotReachTheSpare`. All failed without the fix.

**Cost.** Such a failover takes 1.5 s by default.
