# engine-18: A cut-off spare stops the engine

Found by a model tester (engines).

**Symptom.** Payouts timed out beside another writer, and the active instance was fenced.

**Cause.** An idle active instance read from the spare, and that read blocked all deliveries.

**Fix.** An instance reads from the primary once it has, or is about to take, the name.

**Test.** `EngineCallsTest.IdleActiveInstanceReadsFromPrimary`.

**Cost.** The primary serves these reads.
