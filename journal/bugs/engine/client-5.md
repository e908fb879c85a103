# client-5: The holder gets the follower's lease timeout

Found by a model tester (clients).

**Symptom.** After a switchover, a follower with a short timeout fenced a healthy holder.

**Cause.** A new primary took the timeout from the first client that asked.

**Fix.** The open record has the timeout of the client's lease request, and each later primary waits for it. That also covers
clients of 0.3.

**Test.** `EngineServicesTest.NewPrimaryAppliesTimeoutOfHolder`.

**Cost.** After a failover, a holder that had already stopped keeps its name for its own timeout. A forced takeover first
waits for one answer to its lease request.
