# known-3: Recycling outran the check of a slow store

Found by a model tester (part: known).

**Symptom.** With 0.4 s for each request, 13 to 16 of 19 objects were recycled unchecked.

**Cause.** The check was serial, with several round trips for each object, and recycling did not wait for it.

**Fix.** The [check before recycling](known-2.md). A range takes one listing and one concurrent request for each object.

**Test.** `ArchiveChainTest.CheckRequestsEachIntactObjectOnce` and `RecyclingCheckTest.RefusesCommitsWithLogFullWhileAllChecksHang`.

**Cost.** That of [known-2](known-2.md).
