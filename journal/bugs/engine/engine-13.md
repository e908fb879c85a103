# engine-13: A pipelined engine gets a confirmation after an error

Found by a model tester (engines).

**Symptom.** An oversized second commit gave the order 2, 3, 1.

**Cause.** Immediate refusals overtook commits in flight.

**Fix.** The host reports all results in submission order.

**Test.** `EngineCallsTest.PipelinedErrorsFollowEarlierConfirmations`.

**Cost.** An error waits for the earlier results. Beyond 65,536 waiting errors, the loop waits too.
