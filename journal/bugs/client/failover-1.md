# failover-1: an `rwal.Error` from a signal handler shifted Python's outcomes

**Found by.** A model tester of the fix of client-19, before any release.

**Symptom.** `commit_records` returned the lsn of an earlier commit.

**Cause.** `commit_all` took every `rwal.Error` for a closed writer, and then reused a queue that still had an uncounted commit.

**Fix.** It defers the error only if the writer is closed, when the queue is not reused. Any other one is an interruption.

**Test.** `test_error_of_signal_handler_does_not_shift_outcomes`.

**Cost.** None.
