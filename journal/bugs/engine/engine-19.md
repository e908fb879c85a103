# engine-19: `commit_records` waits up to twelve timeouts

Found by a model tester (engines).

**Symptom.** With all disks stalled, a call took 11.2 timeouts.

**Cause.** The ten began after the commit's own timeout, and the last request ran to its end.

**Fix.** They count from the call, and the last request gets the remaining time. The error no longer names the instance
itself as the active one.

**Test.** `HostCoreTest.CallWithoutOutcomeEndsWithinTenTimeouts`.

**Cost.** None.
