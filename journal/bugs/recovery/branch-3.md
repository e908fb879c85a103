# branch-3: a client of a stopped log committed to another log

**Found by.** A model tester of the fixes.

**How it showed.** The client's own nodes were stopped, and a stale address confirmed its commit.

**Cause.** The selection of the log ignored stopped nodes.

**Fix.** They count as starting ones do.

**Test.** `LogSelectorTest.StoppedNodeContradictsALogWithOtherAddresses`.

**Cost.** A client that lists both a restored log and the stopped nodes of the old site must select one.
