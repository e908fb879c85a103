# known-24: refusals at 250,000 commits/s on separate machines

Recorded in `separate-machines.md` and `spare-feed.md`, and listed by a model tester (records). It was examined in those records, and not run again, because it needs separate machines.

**Decision.** It is a limit of capacity. The load needs 197 MB/s, and one connection of plain TCP carried 116 to 217 MB/s on the best pair. The refusals were explicit.
Spreading a client's load over unequal paths would be a gain in speed, and no promise requires it.
