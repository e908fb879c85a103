# operator-2: a recovery forgot an undone restore

**Found by.** A model tester of the operator's tools.

**How it showed.** After restore, reinstate and recover without etcd's record, positions of the restored branch were accepted.

**Cause.** The recovery took related branches only from that record.

**Fix.** It also reads them from the archive.

**Test.** `test_fork_of_an_undone_restore_is_known_to_the_archive_and_after_a_recovery` in `cluster/test_ended_branches.py`.

**Cost.** None.
