# engine-22: A writer with a short timeout still starves a pipelined engine

Found by a model developer, from the limit of known-17. **Open.**

**Symptom.** Another writer commits 50 times a second with the engine's prefix, and flushes take 10 ms. One run for each timeout gave:

| Timeout of the other writer | Confirmed, of 10,000 commits of the engine |
|---|---|
| 1 s | 8,774 |
| 400 ms | 7,361 |
| 200 ms | 6,229 |
| 100 ms | 1,250 |

Every failure is explicit, and no state is wrong.

**Cause.** The reservation of known-17 delays a conflicting commit for at most half of its timeout. At 100 ms that is about one recovery of the engine.

**Attempt.** The reservation is the attempt. If the other writer's timeout is near the engine's recovery time, one of the two must fail. To
refuse the other writer would break each program with a short timeout that shares a log with an engine without a prefix.

**Remedy.** A `commit_prefix` that only the engine uses.

**Test.** `known-other-writer-starves-pipelined-engine --timeout-ms 100`, an expected failure.

**Reconsidered** with the fix of engine-21, and [left open](../../engine-prefix.md#state-4-and-engine-22-stay-open).
