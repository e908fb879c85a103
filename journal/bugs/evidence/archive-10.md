# archive-10: Pruning left an object without an index entry

Found by a model tester (part: archive).

**Symptom.** `rwal verify` then always reported a conflict.

**Cause.** `prune` listed index keys, and only with a fork mark.

**Fix.** It also compares each data object that has no index entry.

**Test.** `ArchiveDeletionTest.PruneDeletesUnindexedObjectsOnlyOfAnotherBranch`.

**Cost.** `prune` lists all keys.
