# engine-7: An outage of the primary's link fences the engine

Found by a model tester (engines).

**Symptom.** After an outage of 0.8 s without an epoch change, the follower took over.

**Cause.** The lease ran while no renewal could arrive.

**Fix.** The lease clock stops while the primary hears neither its standby nor any lease client, and then for as long again,
because of TCP's backoff.

**Test.** `EngineServicesTest.LeaseOutlastsOutageOfPrimaryAndRetransmissionAfterIt`.

**Cost.** After such an outage, a takeover waits for its length and 300 ms.
