# backup-1: a restore dropped the current log

Found by a model tester of backups and restores.

- **Symptom.** The command restored the superseded log and exited with 0: with a token from before an earlier restore, or after the store had
  lost the marker of the current log. A copy of the store without its empty objects had the same effect.
- **Cause.** A token selects its own log if the current one does not inherit all of its history. Only markers showed which logs exist, and only
  empty objects showed that a restore had finished.
- **Fix.** A restore with a token requires `--log-id` if a successor has archived anything. Without `--log-id`, the commands and `rwal init` refuse
  a store that has objects of a log without its marker. They list the store's directories, because the supersession mark can be lost too. A restore
  with `--log-id` treats the nodes of such a successor as silent. Data objects count as evidence of a created log.
- **Test.** `tests/cluster/test_recovery_preconditions.py` for the token, and `BranchSelectionTest` for the rest.
- **Cost.** Two more listings for each command, and on S3 up to one for each log. The commits of a log stay unreadable until its marker is put back.
