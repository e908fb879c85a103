# engine-3: No takeover while the primary pauses once in each lease

Found by a model tester (engines).

**Symptom.** With pauses of 120 ms every 2 s, a frozen instance stayed active.

**Cause.** Each late tick restarted every lease.

**Fix.** Leases use a clock that omits the pauses. Only an epoch change restarts them.

**Test.** `EngineServicesTest.LeaseEndsAlthoughPrimaryPausesRepeatedly`.

**Cost.** None.
