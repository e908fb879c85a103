# lead-27: `reinstate` under the same name did nothing

Found by a model tester of the leads of other testers.

- **Symptom.** After a restore under the same `log_name`, the command exited with 0 and refused the old `--log-id`.
- **Cause.** It took the restored log of the record for the one to reinstate.
- **Fix.** Without `--log-id` it now fails and names the parent. With it, the restored log ends, and its record loses the active
  epoch, so that `rwal etcd rebuild` replaces it.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** None.
