# known-38: A node served a copied cluster's commit

Found by a model tester (part: known).

**Symptom.** The store lost recycled objects, a copy uploaded those lsns, and its first object was lost too.

**Cause.** An object without a link was accepted if the start of its epoch was unreadable.

**Fix.** Such an object is refused if its time is later than that of the next linked point. A copy that wrote while the original objects
existed causes a fork mark instead.

Refusing all such objects would make intact history unreadable after one loss of adjacent objects. The comparison misses a copy that
committed before the next linked point, but uploaded only after the loss.

**Test.** `ArchiveLossTest.RejectsALaterBranchWhoseEpochStartIsLost`.

**Cost.** A time reset within a lost range can make unlinked objects before it unreadable through the nodes.
