# state-4: A mistyped first prefix blocks the corrected engine

Found by a model tester (stored state).

**Symptom.** An instance with a mistyped `commit_prefix` took over once. Each later instance with the correct prefix failed
with `invalid_argument` at the commits that had been imported before. Release 0.3 accepted it.

**Cause.** The fix of engine-6 made the first period's prefix apply to all earlier commits, and nothing could replace it.

**Open.** The instance fails with `invalid_argument`, and the message gives the remedy: another engine name, without checkpoints.

**Failed attempt.** Each `start` read the log to find the first periods whose prefix had selected no commit, and let the next prefix replace
theirs. The log did not record that decision, so the result depended on the time of the start, on trims and on the archive. Instances
silently diverged (owner-1, owner-2, owner-3, owner-6), or could not start (owner-10). It is undone.

**Rejected.** A record of the correction at the takeover. Nodes and hosts of 0.3 would ignore it, and a checkpoint does not state its prefix, so
an instance could not tell whether its state precedes the correction.

**Test.** `UntrimmedLogTest.WriterRemovalDoesNotChangeSelectionOfEarlierCommits` checks the refusal and the remedy. The script
`state-first-prefix-blocks-corrected-engine` is an expected failure.

**Reconsidered** with the fix of engine-21, and [left open](../../engine-prefix.md#state-4-and-engine-22-stay-open).
