# lead-16: A forked host claims to be active

Found by a model tester (leads of other reports).

**Symptom.** In a child, `keep_active` and `check_active` succeeded after a fence.

**Cause.** They read flags that only the parent's threads update.

**Fix.** Every method of the host checks the process.

**Test.** `EngineCallsTest.HostIsNotActiveInChildOfFork`.

**Cost.** None.
