# engine-8: `submit_commit` has no bound

Found by a model tester (engines).

**Symptom.** With a slow `apply_commit`, 29,342 callbacks were pending after 20 s, and none was refused.

**Cause.** A confirmation freed the client buffer, while the host kept its copy.

**Fix.** The host admits commits up to `max_buffered_bytes`, and up to what the engine's measured rate applies in one
timeout. Otherwise the call waits, and then gets `overloaded`. A step delivers at most 1,024 results. A pipelined engine's
commits are not copied.

**Test.** `ApplyBacklogTest`, `EngineCallsTest.RefusesCommitsWhileUnappliedOnesFillBuffer`.

**Cost.** A new host starts with a limit of 1,024 pending commits, which grows with each applied one.
