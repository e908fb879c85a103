# known-28: Every instance ends at a commit that `apply_commit` rejects

Recorded in the tutorial, and listed by a model tester (records).

**Decision.** This is no bug. The host promises that it never skips a commit. The only alternative to the stop is a state
without a confirmed commit, and the host cannot tell an invalid commit from a local failure such as a full disk. The log and
its other clients continue, the error names the cause, and the engine resumes with all commits once its code has a rule for that one.

**Test.** `EngineHostTest.ExceptionFromApplyEndsHostWithoutCheckpoint`. `tests/cluster/test_installed_examples.py` runs the
failure and the recovery of step 6 of the tutorial.
