# After an upgrade, a new instance applies commits that the engine of 0.3 skipped

**Found by.** A model tester of engines, writer names and the wallet.

- Promise: as owner-1, and engine-guide.md: "the replay and new instances skip it, as the engine did".
- Trigger: under 0.3 the first prefix "counter/1" has no commit, another writer commits "counter/2" 5 times, and the engine restarts from its checkpoint with "counter/" and commits 3 times. Old and new instances of 0.3 agree on total=3. Upgrade, and add an instance.
- Effect: the upgraded instance has total=3. The new one takes over with total=8. Neither reports an error. A regression against 0.3.
- Cause: prefix_correction.cpp:69-75 counts the first period as unused, so the new instance applies its commits. The upgraded instance returns at line 65, or is accepted through `is_prefix_known`. A widening of 0.3 looks like a correction.
- Script: owner-upgrade-applies-skipped-commits (needs owner_durable_counter.cpp in lib/programs). Control: 0. Suggested rank 1 (silent wrong state), with a rare trigger.
- Repeated in every run (at least 2).

**Fix of owner-3.** The correction of a prefix is undone (state-4), so a selection depends only on the commit and the recorded periods.

**Test.** `UntrimmedLogTest.NewInstanceSkipsCommitsThatFirstPrefixSkippedWithoutSelectingAny`, which failed before. It writes the records of
0.3 with a `LeasedWriter`.

**Cost.** state-4 is open again.
