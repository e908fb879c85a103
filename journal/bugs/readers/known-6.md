# known-6: a read from the first time after a gap got `trimmed`

Found by a model tester (part: known).

- **Symptom.** After a trim under the override, a read from the time of the first retained commit failed, although every discarded commit was earlier.
  The simulator had shown it first.
- **Cause.** Batches can share a time, and nothing recorded that of the last discarded batch.
- **Fix.** Before a trim that leaves a gap, the primary reads its last batch, and adds the time to the trim record. The log's state keeps it, and the
  first object after the gap repeats it in its header. Release 0.3 skips these fields, so the format version is unchanged.
- **Limits.** The time stays unknown, and the answer is still `trimmed`, if release 0.3 made the trim or the upload, if that read fails, or if the log
  has no archive.
- **Test.** `RecyclingCheckTest.FindsTheFirstCommitAfterAGapByItsTime`.
- **Cost.** Such a trim waits for one read, at most a quarter of `failure_timeout`.
