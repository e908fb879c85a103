# engine-16: A deadlock keeps the lease during a save

Found by a model tester (engines).

**Symptom.** The takeover came after `timeout`, not after `lease_timeout`.

**Cause.** Any running save excused a stall, also one that began before it.

**Fix.** Only one save that spans the whole stall does.

**Limit.** A deadlock that begins during a save and blocks that save looks like a long save (engine-11).

**Test.** `LeasePolicyTest`.

**Cost.** None.
