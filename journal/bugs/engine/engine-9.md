# engine-9: After a failover, a running engine can be retired

Found by a model tester (engines).

**Symptom.** With a lease of 40 s, the active instance stayed away from the new primary.

**Cause.** It reconnected only if its loop had run in the last eighth of the lease.

**Fix.** It reconnects if its loop has run within the lease.

**Test.** `DiscoveryTest.HolderReconnectsBetweenTwoRenewals`.

**Cost.** None.
