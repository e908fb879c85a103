# operator-14: reads after a reinstate had the wrong fork

**Found by.** A model tester of the operator's tools.

**How it showed.** `rwal read --archive` accepted an lsn of the ended branch, and the cluster rejected shared ones.

**Cause.** The offline read looked only at ancestors. The marker of a restore inside a batch ended before that batch.

**Fix.** The read considers every related branch of a log that was restored or reinstated, and the marker has the last shared lsn.

**Test.** `test_fork_of_an_undone_restore_is_known_to_the_archive_and_after_a_recovery` in `cluster/test_ended_branches.py`.

**Cost.** None.
