# marker-6: a bare lsn of a log that has lost its marker selects another branch's commits (rank 3)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: C19, O23. Not known-12: the replaced log has left its objects, a supersession mark that names it, and its record in etcd.
- Trigger: B was restored from A with `--to-lsn 1` and has its own lsn=2. B's marker is lost. The operator follows the new message: `rwal restore --log-id A`.
- Effect: a reader that has applied B's lsn=2 resumes with `--from 3`, gets A's lsn=3 and exit status 0. With the marker it gets `log_mismatch`.
- Cause: src/recovery/restore_point.cpp, `load_shared_lsns` / `add_archived_branches` know branches only from markers. The ids of `list_unmarked_logs` are not added (with shared lsn 0, or from the first object's key).
- Script: marker-bare-lsn-of-unmarked-log-is-accepted
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
