# handover-5: commits fail while the standby replaces a full primary that still confirmed them

**Found by.** A model tester (handover). The second fix of [quorum-2](quorum-2.md) caused it.

**How it shows.** The primary's file system is full, but its smaller log has room. It does not reach the spare, which has missed 45 MB and
writes 4 MB/s. The standby takes over, and 58 to 210 commits with a timeout of 3 s are refused during the catch-up. Nothing is lost.

**Cause.** The standby did not consider the spare's lag.

**Fix.** The primary reports whether its log still accepts commits. While it does, the standby takes over only with a spare that lacks at most 16 MiB.

**Test.** `PrimaryWithoutSpaceThatStillAcceptsCommitsIsNotReplacedByALaggingSpare`, and `failover/takeover-waits-for-lagging-spare` in `tests/reproductions`.
