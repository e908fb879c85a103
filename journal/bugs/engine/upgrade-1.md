# upgrade-1: A history that 0.3 replays fails after the upgrade

Found by a model tester (upgrades).

**Symptom.** An engine had widened its prefix after another writer had used the wider one. No prefix could replay that log.
An audit that passed only the engine's name failed at the first commit of another writer.

**Cause.** The fix of engine-6 failed at each matching commit that the active instance had skipped.

**Fix.** Such a commit is skipped once an instance whose prefix matches it has taken over, because the engine's state then
lacks it permanently. `replay_log` without a prefix passes the commits that the active instances applied.

**Test.** `EngineHostTest.ReplaysHistoryOfWidenedPrefixLikeItsActiveInstances`,
`CommitSelectorTest.SkipsMatchingCommitOnlyIfActiveInstanceWithWiderPrefixLacksIt`.

**Limit.** Before that takeover the wider prefix still fails, which is the fix of engine-6. It also fails at such a commit from
before the engine's first takeover, because instances of 0.3 may disagree on it. The changelog has the step.

**Cost.** None.
