# outcome-runs: the limit on runs expired the outcome of a writer with one commit in flight

Found by a model developer, by reading the fix of outcome-1.

**Symptom.** In a unit test, the bursts of other writers removed the only runs of a writer, whose outcome would then be `expired`.
One attempt on a cluster, with 8,000 bursting writers, did not reach the limit of 262,144 runs.

**Cause.** `expire_runs` removed the oldest quarter of all runs, whoever held them.

**Fix.** A generation with at most 4 runs is exempt. Such generations hold at most half of the limit, so the table stays bounded.

**Limit.** A writer with more runs still loses its oldest ones if they are in the oldest quarter of a full table. It gets `expired`,
never a wrong outcome. The table is derived from the log, so it cannot know which writers are connected.

**Test.** `WriterTableTest.BurstOfAnotherWriterExpiresNoRunOfWriterWithFewRuns`, which failed without the fix.

**Cost.** Idle writers with few runs leave less of the table to the others, in the worst case half.

**Decision.** The limit is no bug. `docs/reference.md` states it with its error, and the table must be bounded. A commit in flight expires only if
the runs that follow it fill most of the table before it is confirmed. To refuse commits instead would let crashed writers stop the log.
