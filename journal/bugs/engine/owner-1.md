# After a corrected prefix and a trim of lsn 1, an instance silently skips confirmed commits

**Found by.** A model tester of engines, writer names and the wallet.

- Promise: guarantees.md, Engine: each instance has every acknowledged commit exactly once; it becomes active only after it has applied every earlier commit.
- Trigger (no fault): the documented correction of a mistyped `commit_prefix`; commits with the correct prefix between the mistyped takeover and the corrected one (an import); an instance, or a backup, whose checkpoint is inside those commits; the log, without an archive, trims lsn 1.
- Effect: that instance restarts, skips the rest of those commits without an error, and takes over with total=55. The other has total=65.
- Cause: prefix_correction.cpp:50 (`may_have_commit`) turns "cannot tell" (trimmed) into "the period was used". commit_selector.cpp:32 (`is_skipped_by_successor`, 5a5e96f) then assumes that the successor skipped the commit, but the successor applied it. The log does not record which of the two the successor did, and each process infers it at its own start. Same root as owner-2 and owner-3.
- Script: owner-trim-hides-corrected-prefix (needs owner_durable_counter.cpp in lib/programs). Control: 0. Suggested rank 1 (silent wrong state), with a rare trigger.
- Repeated in every run (at least 2).

**Fix of owner-1.** The correction of a prefix is undone (state-4), so a selection depends only on the commit and the recorded periods.

**Test.** `UntrimmedLogTest.WriterRemovalDoesNotChangeSelectionOfEarlierCommits`, which failed before. `CommitSelectorTest.AllInstancesSelectSameCommitsOrFail`
checks the rule on random histories.

**Script.** It required that the correction succeeds. It now also accepts that each instance with the new prefix is refused.

**Cost.** state-4 is open again.
