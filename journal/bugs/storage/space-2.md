# space-2: no compaction on a full file system

A developer suspected it by reading.

**Decision.** It is no bug. A compaction writes a new segment before it replaces the old one, so it needs free space, and in place it would not survive a crash. A node with a full file system
reports that, `can_fail_over` is false if it matters, and a failover is promised only if the spare can hold the log.

**Run.** Three nodes had file systems of 70 MiB, and single commits of 3 bytes, which have the most padding, filled the log. Three failovers of the full log succeeded, and a checkpoint
let commits resume. So it went in each of three rounds.
