# operator-19: a mistaken `rwal init` prevented the rebuild

Found by a model tester of the operator's tools.

- **Symptom.** Restarted nodes exited, and `rwal etcd rebuild` needs their answers.
- **Cause.** A node took etcd's `log_id` even if that log had never run.
- **Fix.** While the record has no active epoch, a node keeps the `log_id` of its directory.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** None.
