# A follower that is paused during the correction of a prefix silently skips confirmed commits

**Found by.** A model tester of engines, writer names and the wallet.

- Promise: as owner-1.
- Trigger: instance a is active with a mistyped prefix. Follower b has the correct prefix, no checkpoint, and is paused (SIGSTOP). The operator stops a, runs `rwal writer remove`, a program commits 10 times with the correct prefix, a starts with it and commits 5 times. b resumes.
- Effect: a has total=15. b reports no error, and later takes over with total=5.
- Cause: `unused_period_count` is computed once, in `EngineHost::start` (engine_host.cpp:139), and is 0 for b because the name had a holder (prefix_correction.cpp:90). With the newer periods, commit_selector.cpp:32 (`is_skipped_by_successor`) skips what the successor has applied.
- Script: owner-paused-follower-skips-corrected-commits. Control: 0. Suggested rank 1 (silent wrong state), with a rare trigger.
- Repeated in every run (at least 2).

**Fix of owner-2.** The correction of a prefix is undone (state-4), so a selection depends only on the commit and the recorded periods.

**Test.** `UntrimmedLogTest.WriterRemovalDoesNotChangeSelectionOfEarlierCommits`, which failed before. `CommitSelectorTest.AllInstancesSelectSameCommitsOrFail`
checks the rule on random histories.

**Script.** It required that the correction succeeds. It now also accepts that each instance with the new prefix is refused.

**Cost.** state-4 is open again.
