# Storms of epoch changes

## Problem

A node of the platform is a member of 167 logs, so one wrong suspicion costs 167 epoch changes. An overloaded host had 1,317 in 20 s. After one freeze, 42 logs left a healthy node, and a drain took 497 changes for 167 roles.

## Causes

A load of 30,000-100,000 commits/s ran on a busy machine whose host withheld 3-13 cores. Each row is one run before any change.

| Condition | Epoch changes |
|---|---|
| 12 nodes and 1,000 logs on 4 cores for 12 s | 0 |
| The same on 24 cores, with random pauses of up to 120 ms | 0 |
| 6 nodes and 500 logs with an archive, on 2 cores for 10 s | 3 |
| The same on 24 cores, with random pauses of up to 400 ms | 2,527 |

So steady noise was already harmless: the timeouts had reached `failure_timeout`. The storms need silences beyond that limit. The run with 1,317 changes kept no causes, so it is only probably of this kind.

| Cause in the nodes' logs | Why | Change |
|---|---|---|
| A member is unreachable or fenced: 2,420 | Each pause of over 250 ms moved the node's logs, and the next pause moved them back. | `TimeoutExtension`: once two nodes have returned from long silences, all timeouts are three times the second longest, and at most four times `failure_timeout`. |
| A stalled disk: 107 | After a pause of the process, its pending flush was older than `failure_timeout`. | A pause does not count as time of a flush. |
| 42 logs of one pair of nodes | One node alone lost one peer. 42 is the number of logs that two nodes share in one order. | A silence that starts within 1 s after another node's failure must last for 180 ms. |
| A stalled standby, while all disks stalled for 300 ms: 41 | The stalls started about 100 ms apart, and the spare still counted as responsive. | A disk whose flush is 62 ms late is not responsive. |
| A slow link, with a round trip of 523 ms on loopback: 2 | Too few heartbeats arrived for a minimum to exclude the handlers' delays. | Slowness must last 50 times as long as the median of the nodes' tick delays exceeds 20 ms. |
| A stalled disk, on a host that withheld 3 cores: 167 | The flush thread lost its core for longer than the stall timeout, whose minimum was 21 ms. | The minimum is 128 µs for each replica, up to 36 ms. The delays of all nodes lengthen it. |
| A drain: 320 of 322 changes were planned | The controller and the return to preferred pairs | None here |

The pair of the 42 changes was reproduced by a lack of CPU, and not after a freeze. That the original case was a suspicion during the failover's load remains a guess.

## Result

`failover-platform-noisy-host --trials 2 --scale 0.5 --rate 80000` on a busy machine, one series each. Every node pauses twice per second for 8 s.

| Build | Epoch changes | Slowest commit, ms |
|---|---|---|
| Before | 2,204; 735 | 2,028; 872 |
| After | 477; 0 | 800; 534 |

The first two long pauses still move their logs, because nothing has predicted them. The changes were measured only together, but each has a test that fails without it.

The cost is that a real freeze takes up to 1 s to detect, for up to 30 s after such noise. Status then clears `fast_failover`. A cluster with only the initial log keeps `failure_timeout` as its limit, because a needless failover costs it one epoch change.

One log at 40,000 commits/s on the busy machine's real disk had no epoch change in 240 s, with a slowest commit of 557 ms. Separate machines were not run again.

## Rejected

| Option | Why not |
|---|---|
| Extending the timeout to twice the second longest silence | With silences of 120 ms it stayed at 253 ms, and a pair of nodes still lost each other. |
| Remembering false alarms for longer, or sharing them among the disks | Not built. One noisy minute would slow every failover for several minutes. |
| Adding the common delay to the latency of both pairs | Not built. The longest tick delay of a loaded node, 3-5 ms, would hide a disk with flushes of 5 ms. |

## Detection times

| Fault | Finding | Change |
|---|---|---|
| The loss of one peer | Without a witness, the timeout was 1.5 times as long, also at its minimum. The minimum is for pauses, and a paused node has witnesses. | Only the measured part is multiplied. One log's slowest commit fell from 104 and 98 ms to 75 and 87 ms, with 2.7 cores withheld. |
| A kill | Logs that had lost their primary started 10 ms after those that had lost their standby. The standby waited for the spare's report, which follows a round with all the spare's replicas. | It does not wait if the primary has just closed a working session. Linux frees a process's memory before it closes the sockets, which probably explains the rest. |
| A freeze or a stall | Every replica that knew the node woke at once. | Only those of which it is a member do. This gain was not measured. |

## Fewer heartbeats

Heartbeats were a tenth of a busy handler's socket calls. A node now sends only every fourth one to a peer with which it shares no catalog log, which are 7 of 11 on the platform.
Twelve idle nodes with 1,000 logs took 0.27 and 0.29 cores instead of 0.29 and 0.33, and sent 5,600 TCP segments per second instead of 7,100. The builds differed in other changes too.
That is less than expected: the members of an idle initial log still get every heartbeat. The gain under load was not measured.

The rules that need a majority, such as isolation, would then wait for the slowest peers. Restricting the votes to partners was rejected: a node has about four, and a rack can hold half of them.
Each link has its own phase instead, so half of the peers are due within two periods. A change that others act on goes to all peers at once.

## Lasting conditions

Two attempts at the platform load on a 32-core machine met a host that withheld 8-23 cores, and gave no latency. These are single runs of `ee499f85` on 8 quiet cores, with three nodes, 250 logs and 80,000-107,500 commits/s.
The p99 is the median of those of the 10 ms intervals, for all logs together.

| Condition | Result |
|---|---|
| None | p99 3.9-4.8 ms |
| Flushes of 5 ms on one disk | All 166 logs left it within 1.8 s. p99 4.8 ms from 3 s on. |
| Stalls of 50-150 ms in each second | All logs left at the first stall. p99 4.2 ms from 3 s on. |
| All disks stall for 300 ms | No epoch change |
| Pauses of up to 30 ms | No epoch change, so the latency is that of a fixed timeout. |
| Sites 1, 12 and 13 ms apart | All logs left the far site within 4.5 s. A near site then froze for 2 s, and they left the far site again within 5.6 s after its return. |

With 12 nodes and 1,000 logs at 7,000 commits/s, the sites behaved alike. Two thresholds would have failed at full load, by the figures of other runs:

- A hot log's members take 1.4-1.6 ms for a flush. A disk with 5.3 ms was not four times slower than that, so the ratio is three.
- An overloaded node subtracted twice its longest tick delay from each round trip, which leaves nothing of 12 ms. It now subtracts at most its shortest round trip to any peer.

## At full size

Commit `dc878f41` ran the platform load on an otherwise idle 32-core machine. The conditions of each group followed each other under one load, once each, so a later one met the remains of the earlier ones.
The p99 is defined as above, from 3 to 6 s after the start of the condition. It was 4.8 and 7.6 ms without a fault. The p99 of the worst log was not measured.

| Condition | Withheld cores | Epoch changes | Slowest commit, ms | p99, ms |
|---|---|---|---|---|
| Pauses of up to 30 ms | 4.2 | None | 74 | 10.6 |
| All disks stall for 300 ms | 1.1 | None | 819 | |
| Flushes of 5 ms on the hot log's primary | 1.5 | 167, from 1.6 to 2.97 s | 467 | 7.4 |
| Stalls of 50-150 ms on its next primary | 0.3 | 209 at the first stall | 194 | 7.9 |
| Second load: the hot log's primary receives nothing | 0.1 | 167, detected at 60 ms with the injection | 125 | 7.5 |
| Its next primary's disk stalls for 1.5 s | 0.5 | 210 | 120 | 8.3 |
| Its third primary is killed for 2 s | 0.1 | 230, detected at 9-10 ms | Refusals | |
| Sites, at 200,000 commits/s | 0.1 | 666 within 4.6 s | 55 | |
| A near site freezes for 2 s | 1.2 | 1,001, and 1,001 back within 5.5 s after its return | 176 | |

- **The bound of 6 ms is missed**, as it is without a fault. The slow disk also meets its 3 s only barely, and the hot log builds a backlog meanwhile. It waits for 1 s of evidence, and then for each log's next control tick.
- **The kill refused 515,963 commits**, which is about 2 s of the hot log. It was that log's third fault in 11 s, and replicas were being reseeded, so it probably had no synchronized spare. The nodes' logs were not kept.
- During the periodic stalls, 125 further changes were switchovers, probably of logs that returned to the disk that had been slow. Commits took up to 106 ms meanwhile.
