# marker-1: `restore` ends a log that was recovered or restored during its verification, and omits its archived commits (rank 2-3)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: O26; docs/archive.md, Restore: "It fails if the archive grows while it runs". A variant of runbook-restore-omits-commits-archived-meanwhile.
- Trigger: `rwal restore` (new log_name) verifies for a long time. Meanwhile `rwal recover` continues the old log, the recovered log confirms and archives commits, and its nodes are stopped when the verification ends.
- Effect: the restore exits with 0, prints "later commits are not in the archive", marks the recovered log as superseded and reuses its lsns: 2 of 4 archived commits. Started afterwards, the same command keeps all 4. The objects stay in the store.
- Cause: src/recovery/operations/log_restore.cpp:228-231. `check_archive_end` looks only at `source_id`; `add_last_successor` finds the new successor and ends it without a check that it was unknown when the log was selected.
- Script: marker-restore-omits-successor-archived-meanwhile
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
