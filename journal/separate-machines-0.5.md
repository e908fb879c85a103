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

## Second series: 12 and 24 nodes, at `a8bd23ed`

Nodes with 4 cores, and one client machine with 6 cores for every three nodes. Three clients also ran etcd. Hosts withheld up to half of some machines' CPU time, and the tunnels took about a core of each busy one.
Plain TCP carried 102-445 MiB/s between two machines, and 162-593 MiB/s from one machine to four. Each row is one run of 18-40 s with `rwal bench --parts`, TLS and real disks. No commit was missing, doubled or altered.

| Nodes | Logs | Offered/s | Confirmed/s | p50, ms | Worst log's p99, ms | Epoch changes |
|---|---|---|---|---|---|---|
| 12 | 1,000 | 350,000 | All | 14 | 386 | 533 |
| 12 | 1,000 | 350,000 and 250,000 on one log | 475,000 | 43 | Refusals, only on the hot log | 654 |
| 12 | 1,000 | 800,000 | All | 32 | 1,434 | 304 |
| 12 | 1,000 | 1,200,000 | 1,064,000 | 79 | Refusals | 437 |
| 24 | 2,000 | 1,600,000 | 1,471,000 | 62 | Refusals | 733 |
| 24 | 2,000 | 2,400,000 | 1,905,000 | 184 | Refusals | 598 |

- **The platform load does not run there: its hot log does not.** It got 126,000 of 250,000/s, and every other log kept its rate. Status named the primary's CPU and the standby's disk. That standby's host withheld the most CPU time,
  and its link was among the slowest, so the run cannot separate the three. No single log exceeded about 150,000/s in any run.
- **24 nodes carried 1.79 times what 12 did**, with the same offered rate for each node. The busiest log of a Zipf load grows with the total: at 2,400,000/s it is offered 293,000/s, and it alone had 42% of the refusals.
- **A machine that was cut off** at 150,000/s delayed commits by at most 228 ms in that second, against 45-90 ms in the seconds before. Four seconds later one commit took 252 ms, for a cause that was not traced.
- **Roles flapped.** Two machines were slow at times. Logs left them for a slow disk, and the return to the preferred pair began 0.4-0.6 s later, while other logs were still leaving.

Since then, a node that lost a role gets none back for 10 s, and that time doubles. Only the simulator has tested this.

## Third series: four machines, at `f2f91cd9`

Other machines of the first series' kind, after busy readers got four sockets and a saturated link stopped counting as a slow one. Plain TCP along the chain carried 359, 150, 127 and 417 MiB/s,
so the slowest hop allows 170,000 commits/s. Each row is one run.

| Commits/s | Seconds | Refused | p50, ms | p99, ms | Epoch changes |
|---|---|---|---|---|---|
| 170,000 | 90 | 0 | 8.7 | 195 | 0 |
| 119,000 | 20 | 0 | 8.2 | 84 | 0 |
| 40,000 | 300 | 0 | 10.8 | 64 | 2, both for a standby's disk |

The log now sustains what plain TCP carried, against 72% in the first series. Neither PostgreSQL nor 0.4 ran on these machines. The run of 300 s is slower than the first series' 13-28 ms at that rate,
and without an alternating run it does not show whether the machines or the release caused that.

## Fourth series: the promise check

| Question | Smallest cluster |
|---|---|
| Do recorded histories of many logs keep every promise when machines really lose power, with etcd on them, while replicas move and names are deleted and created again? | Six nodes, so that replicas can move, and a client |

Six machines with 2 cores and ext4, three of which also kept etcd's data on the disk that lost power. `rwal-promises` recorded six logs, `rwal bench` verified 200 at 15,000/s, and a loop drained one node after another.
The run at `a3d41e22` lasted 270 s. It had 8 power losses of all machines, 2 of one, 2 wiped disks, 3 full file systems, 7 pauses and 9 partitions, 3 of them in one direction.

| Check | Result |
|---|---|
| Six histories: 2,009,814 confirmed commits, and 22,088 unknown ones that were resolved | No violation |
| The benchmark's 4,051,053 commits, with a timeout of 60 s | All confirmed and verified. The slowest took 5.6 s. |
| The last 3,000 commits of 207 logs, on each replica | Equal |
| A name that is deleted and created again | No wrong read, but only 2 rounds: the loop took the `log_id` 0, which status prints while all nodes start, and never left it. |

A first attempt at `4116fe9c` had the same plan, but its script did not restart a process whose predecessor was still a zombie. Some logs then lacked a member for minutes, and the benchmark gave up with 302 commits
that it could not read. Its six histories had no violation once the nodes were started, and 27 rounds of the deleted name had no wrong read.
It showed two harmless events that were logged as errors: a move's target that connects before its peer has the catalog, and a peer that connects before a node's first read of the catalog.

## Fifth series: one log beside 0.4 and PostgreSQL

| Question | Smallest cluster |
|---|---|
| In one alternating series, are p99 at 40,000/s and the slowest commit after a frozen or cut-off machine below 0.4's, and is p99 at 70% of the link at most PostgreSQL's? | Three nodes and a client |

At `3c769577`, on machines with 8 cores. Both releases ran side by side with their own etcd on the client's machine, and were loaded in turn. One machine, n0, lost 1.5 cores to its host on average.
Plain TCP along the chain carried 246, 349, 128 and 43 MiB/s, the last from n0, which allows 58,000 commits/s. The cells have the runs in their order.

| Case | 0.5 | The other |
|---|---|---|
| 40,000/s, three runs of 100 s: p99 in ms | 265, 32, 7.6 | 0.4: 8.3, 7.2, 9.7 |
| Its epoch changes | 2, 0, 0 | 0.4: at most 1 in all |
| Each machine frozen for 1.5 s: slowest commit in ms | 120, 110, 101 | 0.4: 420, 578, 373 |
| Each machine cut off for 1.5 s | 126, 100, 78 | 0.4: 778, 689, 275 |
| 41,000/s, which is 70% of the link, for 15 s: p99 in ms | 7.3, 15, 35 | PostgreSQL: 333, 28, 34 |

- **p99 was worse than 0.4's in two of three runs.** The first began with n0 as its primary, which the two epoch changes replaced within 40 s. 0.4 had the two good machines as its members after its first run, and when it got them was not recorded.
  In the second, the generator's own delay had a p99 of 3.6 ms instead of 0.3, for the first 27 s, so the client's machine was short of CPU. After that, both releases had 5-8 ms in most seconds.
- Each of 0.5's six faults hit the primary, and caused one epoch change. 0.4's run was noisier between its faults too, and 5 s after the last it refused 18,053 commits. It was one run each, so part of that difference is the machines'.
- PostgreSQL used only the two good machines, while rwal also fed its spare and its reader through n0.

## Sixth series: many logs again

| Question | Smallest cluster |
|---|---|
| Have the storms of epoch changes on slow machines ended, does the platform's hot log now fit, and what is the slowest commit when one of 12 machines is frozen or cut off? | 12 nodes and 4 clients |
| Do 24 nodes now carry 1.8 times what 12 do? | 24 nodes and 8 clients |

At `2b8cce80`, on machines like those of the second series. Plain TCP between neighbours carried 139-405 MiB/s. Each row is one run, and no commit was missing, doubled or altered.

| Nodes | Logs | Offered/s | Seconds | Confirmed/s | p50 of the clients, ms | Worst log's p99, ms | Epoch changes |
|---|---|---|---|---|---|---|---|
| 12 | 1,000 | 350,000 | 20 | All | 12-16 | 103 | 0 |
| 12 | 1,000 | The platform load | 40 | 518,000 | 12-14, without the hot log | Refusals, only in the hot log's client | 463 |
| 12 | 1,000 | 1,400,000 | 20 | 1,295,000 | 50-633 | Refusals | 545 |
| 24 | 2,000 | 2,800,000 | 20 | 2,146,000 | From 52 | Refusals | 1,906 |
| 12 | 1,000 | 150,000, with five faults | 90 | All | 8-12 | 126 | 3,196 |

- **350,000/s now changes no epoch,** against 533 changes in the second series, and the worst p99 fell from 386 ms.
- **The hot log still does not fit.** It got 168,000 of 250,000/s, against 126,000 before. That is 131 MB/s on links of 139-405 MiB/s, which its nodes shared with 250 other replicas. Status named its traffic, its primary's disk and 2.7% of loss on the link to its spare.
- **24 nodes carried 1.66 times what 12 did,** against 1.79 before, while both totals rose. Zipf's law gives the busiest of 2,000 logs 342,000/s, twice what one log gets here, and its client confirmed only 58,000/s.
  That is a third of what the same log carried under less overload, and the cause was not traced. The other seven clients confirmed 2,088,000 of 2,450,000/s.

| Fault, for 2 s | Slowest commit in its second and the next, ms |
|---|---|
| Frozen | 334, and 368 when the node returned; 142 |
| Cut off | 184; 228 |
| Power loss | 177 |

**The key number is missed in one of five faults.** The median second without a fault already had a slowest commit of 80 ms, and the worst 238 ms, so these machines do not meet its assumption of no silence over 30 ms.
The five faults and four returns need about 1,500 epoch changes. Most of the other 1,700 left a node for `a slow disk` or `a disk that stalls repeatedly`, or returned to it. Those disks were not measured separately.
