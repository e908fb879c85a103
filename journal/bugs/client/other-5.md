# other-5: bursts of other writers made an unknown outcome undecidable

**Found by.** A model tester of the clients and connectors.

**Symptom.** After 8,000 writers had each committed a burst, `resolve_commit` gave `expired`.

**Cause.** Only a writer's next commit released its runs of lsns, so idle writers filled the table, which then dropped the oldest
runs.

**Fix.** A writer with more than 8 unreleased runs replaces its generation after 1 s without commits, and the log forgets the old
one. The limit on runs is now documented.

**Test.** `WriterSessionTest.ReleasesManyRunsOnceItIsIdle`.

**Cost.** Two control records after such a burst.
