# operator-10: a recovery without `archive_url` lost the history

Found by a model tester of the operator's tools.

- **Symptom.** After a recovery during an outage of the store, all recycled commits were unreadable.
- **Cause.** The command wrote no marker, which is the only link to the old log's objects.
- **Fix.** It refuses an archived log without `archive_url`, unless `--abandon-archive` is given.
- **Elsewhere.** `rwal archive init`: see operator-17.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** A recovery waits for the store.
