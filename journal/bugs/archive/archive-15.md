# archive-15: Archiving never resumed after a hung mount was replaced

Found by a model tester (part: archive).

**Symptom.** The blocked calls never returned.

**Cause.** Their jobs stayed counted, so no others started. Checks, reads and the read of the supersession mark had the same fault.

**Fix.** The file store runs each call on its own thread, and abandons it after 30 s without progress. While the mount hangs, it starts one
call in 30 s.

**Test.** `FileObjectStoreTest.ServesLaterCallsAfterACallThatNeverReturns`.

**Cost.** A thread for each call and one copy of uploaded bytes. After 1,024 blocked calls, about 8 hours, the node asks for a restart.
