# state-4: A mistyped first prefix blocks the corrected engine

Found by a model tester (stored state).

**Symptom.** An instance with a mistyped `commit_prefix` took over once. Each later instance with the correct prefix failed
with `invalid_argument` at the commits that had been imported before. Release 0.3 accepted it.

**Cause.** The fix of engine-6 made the first period's prefix apply to all earlier commits, and nothing could replace it.

**Fix.** `start` and `replay_log` read the log to find the first periods whose prefix has selected no commit. The engine had
no state in them, so the next prefix replaces theirs. The last period counts only after `rwal writer remove`, because it may
be that of a correct, idle instance. A checkpoint that may have been saved with the replaced prefix is refused.

**Test.** `UntrimmedLogTest.CorrectsPrefixThatSelectedNoCommit`, `UntrimmedLogTest.KeepsPrefixThatSelectedCommitAfterWriterRemoval`,
`CommitSelectorTest.ReplacesUnusedPrefixUntilItSelectsCommit`.

**Cost.** If the first prefix is not its own, a new instance reads the log up to a commit with that prefix.

**Limit.** The correction and the check of the checkpoint need lsn 1 in the log or its archive.
