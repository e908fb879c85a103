# outcome-2: a writer table that was full of connected writers never changed

**Found by.** A model developer, by running the simulator with the table sizes of release 0.3, from 8 entries.

**How it showed.** With 8 or 9 entries and 8 writers, every open got `overloaded` until the end of the run. With the real table this needs over
20,000 client processes with a writer each, and so a raised `max_connections`. It was not run at that size.

**Cause.** A connected writer keeps its generation until it has the next one, and up to 3/8 of the table are kept for `resolve_commit`. If those
fill the table, no writer can reopen, so none releases anything. Nothing but `max_connections` limited the processes with one writer.

**Fix.** The primary admits at most 18,432 writers, which leaves 2,048 entries for reopenings.

**The simulator.** Its tables start at 8 entries again. A scenario gets more only if it would break the same bound, up to 12 for 8 writers.
Release 0.3 passed with fewer entries than writers only because it expired their outcomes, which was [client-1](client-1.md).
The other two failures at that size are explicit refusals at a limit:

| Failure | Cause |
|---|---|
| `--engines`: no transaction is acknowledged | More writers were connected than the table had entries. |
| `DiscoveryTest`: no takeover within 1 s | A killed holder keeps its generation for [10 s](outcome-1.md), and no other entry was free. These tests keep their 16 entries. |

**Test.** `WriterSessionsTest.LeavesGenerationsForReopeningWhateverTheProcessCount`, and the simulator's `progress` rule.

**Cost.** Beyond 18,432 processes with a writer, a further one gets `overloaded`.
