# Release 0.5 on separate machines

## Questions

One machine has no network jitter, no limited links and no real power loss, so it cannot answer these.

| Question | Smallest cluster |
|---|---|
| Does one log sustain 90% of what plain TCP and the disks carry, and at 70% of that rate, is its p99 at most PostgreSQL's? | Three nodes and a client |
| Does derived suspicion cause false epoch changes on a network with jitter? Is a failover shorter than in 0.4? | The same |
| Does the platform load run on 12 machines, or which resource stops it? What is the slowest commit when one fails? | 12 nodes and 4 clients |
| Do 24 nodes carry 1.8 times what 12 do? | 24 nodes and 8 clients |
| Does a power loss of all machines lose a confirmed commit? | Any of these |
