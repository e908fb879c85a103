# client-14: a reader without `from_lsn` skipped trimmed commits

**Found by.** A model tester of the clients.

**Symptom.** A reader at the tail of an empty log was cut off, and continued at lsn 105. Python's `to_lsn=5` returned nothing
although lsn 5 was trimmed.

**Cause.** The reader had no position before its first batch. Python applied `to_lsn` only as a filter.

**Fix.** The reader takes its position when it first reports the tail. The C API has the option `to_lsn`, which Python passes.

**Elsewhere.** A reader with `from_time` repeats its search, which reports a trim itself.

**Test.** `ReaderSessionTest.KeepsItsPositionOnceItHasReportedTheTail`, `tests/cluster/test_read_ranges.py`.

**Cost.** None.
