# known-34: The loss of a cold recycled object was not detected

Found by a model tester (part: known).

**Symptom.** Status reported nothing. It was known from the documentation.

**Cause.** The scan for losses ended at the first cold header.

**Fix.** It then compares the lsns in the keys. A missing range before the last recorded gap is not reported, because it may be an earlier
gap.

**Test.** `ArchiveLossTest.ReportsLostObjectsAmongObjectsInColdStorage`.

**Cost.** Up to five listings a minute.
