# lead-1: reinstate succeeded beside the running restored log

**Found by.** A model tester of the other testers' leads.

**How it showed.** The restored log had another etcd and had archived nothing. After `rwal reinstate`, both logs confirmed the same lsn.

**Cause.** The command knew no node of that log, and so probed none.

**Fix.** The marker of a restored or recovered log has its configured addresses, which the command probes. For a marker of 0.3 without them,
each node counts as silent and needs `--assume-stopped`.

**Elsewhere.** A second restore and a recovery use the same check.

**Test.** `test_reinstate_finds_a_running_successor_that_has_no_record_and_no_archived_epoch` in `cluster/test_ended_branches.py`.

**Cost.** None.
