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

## First series: four machines, at `976cad8`

Virtual machines with 8 cores, whose traffic passes through tunnels in user space. Their hosts withheld 3-20% of the CPU time. TLS, real disks (1.0-1.4 GB/s, 0.3-0.45 ms for a small synchronous write), Clang builds.
Plain TCP along the whole chain at once, with four connections, carried 232, 142, 133 and 150 MiB/s. One connection carried 59-77 MiB/s. The slowest hop therefore allows 179,000 commits/s.

| Case | Result |
|---|---|
| 175,000/s offered for 90 s | 128,000/s, or 72% of the link. The reader had one socket and lagged 23 s, so 3.0 million commits got `log_full`. Two epoch changes for a slow link in the first 7 s. |
| 120,000/s for 15 s, alternating: p99 in ms | Refusals after two epoch changes, the same, 63. 0.4: no result, 403, 26. PostgreSQL confirmed only 104,000-105,000/s. |
| 40,000/s for 20 s, alternating: p99 in ms | 28, 13, 22, with no epoch change. 0.4: 28, 17, 54. |
| Frozen primary at 40,000/s, one run | Slowest commit 93 ms |
| 250 logs at 87,500/s for 15 s, one run | p50 8.5 ms, worst log's p99 88 ms, nothing refused |
| 250 logs at 40,000/s, a frozen node, one run | Slowest commit 174 ms, nothing refused |
| The same with two power losses of all three nodes, and a timeout of 10 s | All 1,398,827 commits confirmed and verified, with no operator. 715 epoch changes, where the restarts need 502. |

The run of 0.4 without a result was ended by the script, as were six runs with a frozen primary, whose load began after the fault because `rwal bench` first reads the retained log.
The surplus epoch changes blamed a link with a delay of 7.8 ms, and a disk 2 s after its node's start.
