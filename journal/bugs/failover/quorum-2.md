# quorum-2: the standby did not replace a full primary that was cut from the spare

**Found by.** A model tester of the fixes of failover and etcd (quorum), in the fix of [history-11](history-11.md).

**How it showed.** The primary's file system was full, and its link to the spare was down. It kept its role, and refused 232 of 480 commits with `log_full`.
Script: `quorum-full-primary-cut-from-spare`.

**Cause.** The takeover required a synchronized spare, and a spare without a link to the primary never is. The unit test had given it both properties.

**Fix.** The spare need only be responsive. It catches up in the epoch change.

**Failed attempt.** A first fix allowed a lag of 16 MiB. A spare that is cut off cannot catch up, so `--lagging` still failed.

**Test.** `StandbyReplacesAPrimaryWithoutSpaceOnlyIfThatDoesNotReachTheSpare`, now with a spare that is unsynchronized and far behind, failed without the fix.

**Cost.** Commits wait once for that catch-up, although the primary might have continued with its smaller log.
