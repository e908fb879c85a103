# known-10: `rwal recover` trusted a stale etcd record

Found by a model tester of the recorded failures.

- **Symptom.** With etcd restored from a backup, the command kept a refused commit at the lsn of a confirmed one.
- **Cause.** A record whose last epoch is the node's own verified the node's whole tail, but nothing tells that record from a
  backup.
- **Fix.** Only a later batch, a later epoch or the archive verifies a commit. If others exist, the command changes nothing
  without `--keep-unverified` or `--discard-unverified`.
- **Elsewhere.** Without a record, the default discarded such commits, although they were usually confirmed. That needs the same
  choice now.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** A recovery after a crash under load needs one of the two options.
