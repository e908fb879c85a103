# failover-4: `rwal append` omits outcomes after SIGHUP

A model tester of the fixes of failover and the clients found it. It committed 13,165 lines and printed 3,571 outcomes.

**Cause.** The fix of [other-4](other-4.md) handled only SIGINT and SIGTERM.

**Fix.** SIGHUP is an interruption too, unless the process inherited it as ignored.

**Test.** `test_interrupted_append_prints_each_submitted_outcome`.

**Cost.** None.
