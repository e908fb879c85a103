# known-6: a read from the first time after a gap gets `trimmed`

Found by the simulator, and reproduced by a model tester (part: known). It is open. The answer is an explicit refusal that names the lsns.

Batches can share a time, so the last discarded commit may have the time of the first retained one. A trim under the override records no time,
so the node cannot exclude that, and an answer from the first retained commit could silently omit commits.

A fix needs the time of the last discarded batch in the trim record, in the log's state and in the archive's headers, and the primary keeps no
time for the end of a segment. That format change was designed, but not implemented. A read by lsn from `first_lsn` works.
