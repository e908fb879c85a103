# operator-20: a log above its lowered budget never started after `recover`

Found by a model tester of the operator's tools.

- **Symptom.** The command exited with 0, but no empty node could hold the log.
- **Cause.** Nothing compared the log's size with `log_budget`.
- **Fix.** The command refuses before its first change, and names the size.
- **Test.** `MustFitInLoweredBudget` in `tests/unit/recovery/forced_recovery_test.cpp`.
- **Cost.** None.
