# lead-21: an etcd backup with a cancelled mark stopped every node

**Found by.** A model tester of the other testers' leads.

**How it showed.** etcd was restored from a backup between a restore and its `rwal reinstate`. The working nodes stopped, and `rwal etcd
rebuild` refused.

**Cause.** Nodes obeyed a supersession in a record that they knew to be stale.

**Fix.** A running node obeys the mark of a record from before its active epoch only if the archive has it too. The rebuild removes such a
mark while a node runs.

**Test.** `test_etcd_backup_with_a_cancelled_mark_stops_no_working_pair` in `cluster/test_log_identity.py`.

**Cost.** None.
