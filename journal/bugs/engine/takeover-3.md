# takeover-3: Widening a prefix needs the archive's oldest objects

Found by a model tester (engines and takeovers). The fix of owner-6 caused it.

**Symptom.** The first start with a wider `commit_prefix` failed with `unavailable` while the archive lacked the engine's first commit.

**Cause.** `check_new_prefix` searches for any commit of the engine, and began at its first takeover.

**Fix.** It searches the live log first.

**Test.** `SearchRangesTest.CoverEachLsnOnceAndStartInLiveLog` checks the order. Only the script, which failed before, has the archive's outage.

**Cost.** If the live log has no commit of the engine, that start still needs the archive, because it cannot exclude a mistyped prefix otherwise.
