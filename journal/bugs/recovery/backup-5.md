# backup-5: missing index keys shortened a restore

Found by a model tester of backups and restores.

- **Symptom.** The store had the last data objects without their empty index keys, and a restore dropped their commits.
- **Cause.** Only index keys determined the end of the history.
- **Fix.** A restore lists the data objects that continue the digest chain, and adds their keys.
- **Elsewhere.** [remainder-2](remainder-2.md) covers `--dry-run`, `--source` and `rwal verify`.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** One listing for each restore.
