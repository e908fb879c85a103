# client-13: concurrent resets let commits pass their predecessors

**Found by.** A model tester of the clients.

**Symptom.** With two asyncio tasks in `reset`, commit 6 was confirmed after commit 5 was refused.

**Cause.** The later reset could run first, and its return cleared the barrier of the other.

**Fix.** A named writer refuses commits while any reset runs, and a failed reset sets a new barrier. The blocking writer had the
same mistake.

**Test.** `test_commits_are_refused_until_every_concurrent_reset_has_returned`.

**Cost.** None.
