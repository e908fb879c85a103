# pair-2: after an overwrite in place, only the last segment was repaired

**Found by.** A model tester of failover, storage and etcd (pair). It is a variant of [record-3](record-3.md).

**How it showed.** `cp` copied a backup over a running standby's files, three segments after the backup. The node repaired the last segment only. A payout was confirmed 3 s later at
lsn=425, and status had no problem, but `rwal recover` on that member kept only lsn=297. Script: `pair-overwritten-earlier-segments-leave-one-copy`.

**Cause.** `scrub_previous_end` reads one batch, so it marks one segment. The others waited for the scrub's cycle.

**Fix.** Any damaged segment, detached file or changed snapshot makes the scrub read the last batch of every closed segment, which an older copy lacks.

**Limit.** If the backup has no file of the last segment, and no snapshot was saved since, only the cycle finds the overwrite, as it does other damage to closed segments.

**Test.** `NextScrubStepFindsAllSegmentsThatOlderCopiesOverwrote` and `OverwrittenSnapshotMakesScrubStepFindSegmentBeforeIntactOne`. Both failed without the fix.

**Cost.** After damage, each step reads up to 32 more extents of 256 KiB until all segments are checked. An intact disk has no cost.
