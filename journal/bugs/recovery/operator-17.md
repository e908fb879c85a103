# operator-17: `rwal archive init` unlinked inherited history

Found by a model tester of the operator's tools, and as archive-16 by that of the archive.

- **Symptom.** After a move to another store, a restored log could not read its commits from before the restore.
- **Cause.** The command wrote a marker without the parent, and a copy that skips existing keys kept it.
- **Fix.** It asks the primary, and refuses an archived log whose epoch history has another `log_id`, unless `--abandon-archive`
  is given.
- **Rejected.** The parent in etcd's record would not cover existing logs or a rebuilt record.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** The command needs a primary, or that option. A log keeps 1,000 epochs, so it does not show an older fork.
