# remainder-3: a restore to the last archived time omitted a commit

Found by a model tester (part: remainder).

- **Symptom.** After a clock step, an unarchived commit had the time of the last archived batch. `restore --to-time` omitted it, and exited with 0.
- **Cause.** The check refused only times after that batch, although batches can share a time.
- **Fix.** It also refuses that time, and names the lsn for `--to-lsn`.
- **Test.** `RestorePointTest.RefusesTheTimeOfTheLastArchivedBatch`. `KeepsTheCommitsAndConsumersThroughATime` required the wrong result; it now archives a
  later batch first, and keeps its assertions.
- **Cost.** A restore to exactly that time needs `--to-lsn`, or no target.
