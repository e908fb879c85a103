# outcome-1: the generation of a running writer expired while it reconnected

**Found by.** A model developer, by reading the fix of client-1.

**Symptom.** A commit ended as `expired` a few seconds after its submission, and `resolve_commit` could not decide it. With a checker
that rejects every such outcome, 10 of 1,000 simulator seeds failed.

**Cause.** A full writer table expired generations of any age, if their writers were not connected. Crashed writers fill it. After a
failover no writer is connected, and the generation of a writer that had been idle was the first to expire.

**Fix.** A generation whose writer may await outcomes is kept for 10 s after the disconnect or the change of primary, whatever other
clients do. Opens get `overloaded` instead. New anonymous writers get it at seven eighths of the table, which leaves the rest for
reopenings and named writers. Evicted writers have their own queue, so a client that leaks writers causes no such refusal. The expiry
after 10 minutes now also leaves the newest eighth of each queue.

**Limit.** The table is bounded, and a writer that stays away cannot be told from a crashed one. After 10 s, its generation can still
expire once the table has 28,672 entries, of which 4,096 are of writers that disconnected later.

**Test.** `ClientFaultTest.KeepsGenerationsOfDisconnectedWritersWhileOthersCrash`, `KeepsLeastRecentlyUsedGenerationsAfterFailover` and
`CrashedWritersPreventNeitherReopeningNorTakeover`. The simulator's checker accepts no `expired` for an awaited commit. Its earlier
exemption counted every writer that had ever opened, but no generation whose `WriterOpened` or release was lost. In the random seeds, the
simulated network now doubles its retransmission timeout.

**Cost.** If thousands of writers crash within 10 s, new anonymous writers wait for up to 10 s. So do all opens if abandoned
reopenings and named writers also fill the last eighth. Generations that only `resolve_commit`
needs expire from 28,672 entries on at any age, instead of from 32,768.
