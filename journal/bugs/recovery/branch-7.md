# branch-7: a cancelled mark in cold storage blocked the start

**Found by.** A model tester of the fixes.

**How it showed.** No node of a reinstated log started after a lifecycle rule had moved the mark.

**Cause.** Only the mark's body showed its cancellation, and the fix of known-11 waits for that read.

**Fix.** A cancellation also writes an empty object, which a listing shows. For a cancellation by 0.3, the object must be restored from cold
storage.

**Test.** `unit/archive/supersession_mark_test.cpp`.

**Cost.** None.
