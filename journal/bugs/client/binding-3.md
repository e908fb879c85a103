# binding-3: a failover with a nearly full writer table refused new writers for 10 s

**Found by.** A model tester of the clients and bindings (binding).

**How it showed.** A process with 10,000 writers crashed twice. After a later failover, each `rwal append` got `overloaded` for 10 s, while status had `writable: true`.
Script: `binding-failover-refuses-new-writers`.

**Cause.** The table rests at 28,672 generations, where the reserve for reopenings and named writers starts. The log does not show when a writer was last connected, so a new
primary gives every generation 10 s again, and none could make room.

**Fix.** In those 10 s, new anonymous writers may take 1,024 entries of the reserve. A full table expires finished generations from a queue of half the usual length, so that
reopenings still make room for each other.

**Rejected.** Expiring inherited generations at once would lose the outcomes of writers that are reconnecting. Keeping the table smaller would shorten the time in which `resolve` works.

**Limit.** Further new writers, or any beside over 3,000 reopenings, get `overloaded` for the rest of the 10 s, as the reference's limits state.

**Test.** `NewWriterOpensAfterFailoverWithGenerationsOfEarlierCrashes`, which failed without the fix.

**Cost.** For 10 s after such a failover, the reserve can be a quarter smaller.
