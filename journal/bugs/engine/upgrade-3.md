# upgrade-3: After a rollback in format 2, followers skip confirmed commits

Found by a model tester (upgrades).

**Symptom.** A log of format 2 was rolled back to 0.3, and its engine widened its prefix. A follower took over with 10 of 15 commits.

**Cause.** The fix of known-13 stored periods in a snapshot field that 0.3 reads. In format 2, 0.3 records no later period, so
its hosts kept selecting by the old prefix.

**Fix.** In format 2 the periods have a snapshot field that 0.3 drops.

**Elsewhere.** An upgraded node kept the period after a takeover under a primary of an earlier release. Each open of an engine
now carries its period in format 2, and a takeover without one starts a period with an unknown prefix.

**Test.** `EngineRegistryTest.EarlierReleaseReadsPeriodsOnlyFromSnapshotOfFormat3`, `EngineRegistryTest.TakeoverOfEarlierReleaseEndsPeriodInFormat2`.

**Cost.** In format 2, a snapshot of a log with engines copies the state once.
