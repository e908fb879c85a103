# client-19: `close` from another Python thread lost outcomes

**Found by.** A model tester of the clients.

**Symptom.** `close` returned at once, and `commit_all` yielded 917 of 1,835 outcomes.

**Cause.** `close` waited only if it dropped the last reference, and `commit_all` left at the error `closed`.

**Fix.** `close` waits for the calls that use the writer, and then for its outcomes. `commit_all` yields the earlier outcomes
before it raises the error.

**Test.** `test_close_waits_for_outcomes_while_another_thread_submits`.

**Cost.** None.
