# stress-6: one more client takes the engine's writer connection

A model tester of limits and stress filled `max_connections` beside the wallet, which kept its lease but confirmed nothing more.

**Cause.** The minimum share was four connections, and an active instance needs five. A larger minimum alone would not protect an
engine whose host or certificate has other clients.

**Fix.** The minimum is six. Six connections of a client that uses a lease or a writer name are exempt from eviction, and it
regains a lost one from the largest group. At most half of `max_connections` is exempt.

**Test.** `SharedLimitTest.EngineKeepsAndRegainsItsConnections` and `NamedWritersCannotTakeAllConnections`.

**Cost.** Clients with a lease or a writer name can hold half of the connections outside the equal shares.
