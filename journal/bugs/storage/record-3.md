# record-3: files that were overwritten in place left later commits with one copy

Found by a model tester (the record of clients' requests).

**Symptom.** After `cp` of a backup over a running standby's files, or a truncation of its snapshots, a commit that was confirmed
3 s later was not recoverable on that member. Status showed no problem.

**Cause.** Such files keep their inodes. Only the scrub's cycle read their content, and it accepted an older snapshot.

**Fix.** Each step of the scrub compares the newest snapshot's header and size with those that were saved, and reads the batch that
ended the log in the previous step. The verification of a snapshot compares its `save_count`. The existing repairs follow.

**Limit.** Until the next step, the change is unnoticed, like other damage to data that was flushed. Under load, a copy that is
newer than the previous step is found only by the cycle.

**Test.** `DetachedFileTest.NextScrubStepFindsSegmentThatOlderCopyOverwrote` and
`NextScrubStepRewritesOverwrittenOrShortenedSnapshot`. Both failed without the fix.

**Cost.** Each step of the scrub reads two extents and one block, instead of one extent. The effect on latency was not measured.
