# operator-4: a damaged last object blocked `recover` and `restore`

Found by a model tester of the operator's tools.

- **Symptom.** `restore --to-lsn` before the damage failed, and `recover` failed after it had marked etcd's record.
- **Cause.** `mark_superseded` scanned the archive to its end, after its first write and without a selected branch. `restore` also
  replayed it to find the old nodes.
- **Fix.** The last archived index comes from the keys, before the first write. The search for the old nodes ends at damage.
- **Elsewhere.** `select_archived_log` opens no object of a superseded log unless a later key exists.
- **Test.** `tests/cluster/test_repeated_commands.py`, the test with a fork mark.
- **Cost.** None.
