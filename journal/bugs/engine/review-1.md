# review-1: An engine got `unavailable` from a log that had replaced its own

Found by a model tester (review of the tests), as the loosened check V1.

**Symptom.** After a restore under another `log_name` at the same addresses, a running engine ended only after ten timeouts,
with `unavailable`. Only `log_mismatch` tells the operator to check the engine's state.

**Cause.** A node rejects a client of another `log_name` with `unavailable`, because one stale address must not end a client.

**Fix.** The rejection has the flag `has_other_log_name`. A client reports `log_mismatch` once it has that flag from every
address of the log that it has used.

**Test.** `TopologyWatcherTest.ReportsLogMismatchOnlyIfEveryAddressHasAnotherLogName`, and the restored assertion of
`test_commit_in_flight_during_restore_under_another_name_has_unknown_outcome`.

**Cost.** One field in `ConnectionRejected`. While one address is silent or runs 0.3, the error is still `unavailable`.
