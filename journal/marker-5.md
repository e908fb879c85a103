# marker-5: two overlapping restores create two logs that both confirm commits (rank 2)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: O23, O25 ("A second restore of the same log ends the first"), One history; with `--same-name` also docs/archive.md: "Of overlapping restores under one `log_name`, at most one succeeds". No assumption in docs/guarantees.md excludes it.
- Trigger: the old site is lost with its etcd. Two `rwal restore --assume-stopped ...` start 1 s apart: one new etcd and two log_names, or (`--same-name`) two etcds and one log_name. No pause or proxy: the probe of the silent old machines keeps the window open for seconds.
- Effect: both exit with 0, both logs confirm different commits at lsn=2, and neither reports a problem. If etcd still has the old record, its revision check refuses the second command.
- Cause: src/recovery/operations/log_restore.cpp:228-247. The successors are read before `check_old_logs_stopped`; `write_supersession_mark` (supersession_mark.cpp:28-30) lists the keys again and appends, so it is no compare-and-swap against the mark that `OldLog::open` read. Writing the key that follows the one that was read (`If-None-Match`) would refuse the second command.
- Script: marker-overlapping-restores-create-two-logs [--same-name]
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
