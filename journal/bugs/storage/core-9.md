# core-9: damage in the last segment is neither repaired nor reported

A model tester of the core damaged the last segment of a log that was idle since the start of the node, and of a full log.

**Cause.** Only a segment with a successor can be repaired. The store started one only after the first write of the process, and
only with two unused segments within the budget.

**Fix.** The disk probe starts the successor unless recovery has left a damaged tail. A full log prewrites the two segments
beyond its budget, within the bound on the size of the directory. Until then, status has `log_damaged`.

**Test.** `DetachedFileTest.RepairsLastSegmentOfLogThatIsIdleSinceItsStart` and `ReportsAndRepairsLastSegmentOfFullLog`.

**Cost.** Up to two segments beyond the budget after such damage.
