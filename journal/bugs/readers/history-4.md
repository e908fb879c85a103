# history-4: after a time reset, a read in expired history succeeded

**Found by.** A model tester of the clients' histories.

**Symptom.** `rwal read --to-time` printed nothing and exited with 0.

**Cause.** With several runs of times, the command did not search for the end of the period.

**Fix.** It searches for that time in the first run, which fails with `trimmed`.

**Test.** `test_read_fails_if_its_range_may_be_unarchived_or_has_expired`.

**Cost.** None.
