# position-1: a new log accepted the lsns of the log that `rwal init` replaced

**Found by.** A model tester of the recorded bugs, as a part of [known-12](known-12.md).

**How it showed.** An operator deleted a log's key in etcd and its data directories, and ran `rwal init`. A read and a checkpoint at an lsn of the
old log, without a `log_id`, succeeded.

**Cause.** `rwal init` looked for an earlier log only in the archive.

**Fix.** It also reads its key at earlier revisions of etcd. The last record that had an active epoch becomes a related branch that shares no
commit with the new log. The distance between two reads grows by 1/16, so 100 million revisions take under 300 requests.

**Limit.** A compaction or a new etcd removes the trace. In a busy shared etcd, the search can miss a record that existed for less than 1/16 of the
revisions since.

**Test.** `test_position_of_a_log_that_init_has_replaced_needs_a_log_id`, and the script `known-bare-lsn-of-replaced-log`.

**Cost.** On such a log, as after a restore, a stored lsn needs its `log_id`.
