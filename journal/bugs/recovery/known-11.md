# known-11: a superseded log confirmed commits

**Found by.** A model tester of the recorded bugs.

**How it showed.** After a restore at another site, the old nodes started before they could read the store. Both logs confirmed the same
lsn, also after the old nodes had read the mark.

**Cause.** A node waited only 2 s for the archive's mark, and only reported a mark that it read later.

**Fix.** Without a continuous member, a node does not start until it has read the mark. A node that started without it, beside a continuous
member or with `allow_start_without_archive`, reads it every second and stops if it is set.

**Elsewhere.** An empty mount point read as an archive without a mark. The read now requires the log's marker.

**Test.** `test_restarted_log_confirms_nothing_before_it_has_read_the_archive` in `cluster/test_log_identity.py`, and
`RecordMonitorTest.MarkThatWasUnreadableAtTheStartStopsTheNode`.

**Cost.** If both members restart during an outage of the archive, commits wait for the archive or for the operator.
