# backup-1: `restore --digest` dropped the current log

Found by a model tester of backups and restores.

- **Symptom.** With a token from before an earlier restore, the command restored the superseded log and exited with 0.
- **Cause.** A token selects its own log if the current one does not inherit all of its history.
- **Fix.** Such a restore requires `--log-id` if a successor has archived anything.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** None.

**Open.** The variant `--lost-marker` of its script still fails: without the current log's marker, a restore selects its predecessor.
