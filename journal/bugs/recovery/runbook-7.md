# runbook-7: a failed restore ends the log of an overlapping one

**Found by.** A model tester (runbook).

**How it showed.** Of two overlapping restores, one exited with 0. The other failed with `already_exists`, but had marked the first one's log as superseded.

**Cause.** The command read etcd's record before the verification and after its last write only. A running restore looks like a failed one, whose log
a repetition must end.

**Fix.** The command reads the record again before its first write. It creates no log that another restore has marked. If another restore creates its log
first, it withdraws its own marks and empties its directory. If it is killed between a mark and that withdrawal, the other log stays marked,
and needs `rwal reinstate` or another restore.

**Test.** `test_restore_does_not_end_a_log_that_was_restored_during_its_verification` and `test_overtaken_restore_withdraws_its_marks`.

**Cost.** None.
