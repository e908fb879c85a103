# The failover gap and the slowest commit

## Problem

Ten trials of each fault at 250,000 commits/s missed three targets, and separate machines showed a fourth problem.

| Fault | Result | Target |
|---|---|---|
| Primary killed with 10,000 connections | Slowest commit 1,249-1,302 ms | 1 s |
| SIGTERM on the primary | Worst gap 47 ms; median slowest commit 63 ms | Gap 30 ms |
| Member paused, or primary cut off | Worst slowest commit 576-629 ms | 550 ms |
| Overlapping faults on separate machines | Gaps of 1.2-5.1 s | |

The figures below are from `benchmarks/run` scenarios with node logs, `perf`, `/proc/net/netstat` and page fault counts,
on 8 shared cores at a load average of 6-15. They show causes; docs/performance.md has the results on a quiet machine.

## 10,000 connections

**Retries kept the client from learning of the new primary.** The epoch was active after 170-210 ms, but both client threads
spent another 500 ms in `socket` and `connect` to the killed node. Each session retried at once, and a thread reads only 32
sockets between two rounds of retries, so the topology sockets waited behind 5,000 closed ones.

Now a failed connection to the primary makes the topology watcher probe it, and no session connects until it answers.
At 40,000/s the slowest commit fell from 1,330-1,689 to 392-649 ms, and retransmitted SYNs from about 6,000 to 100 (three
trials each). That run also had the larger descriptor table of the next section.

**A saturated client thread did not read its confirmations.** It flushed thousands of writers after every 32 sockets that it
read. `ReplyBacklog` postpones a flush until the replies to the last one are read, or no input is waiting. Slowest outcome
at 250,000/s with two client threads and no fault:

| Variant | Runs |
|---|---|
| Before | Timeouts in all four |
| Count events; a busy writer's many replies hide the other sockets | 387, 398 and 2,288 ms; timeouts in two |
| Count connections (chosen) | 248, 505 and 1,038 ms; timeouts in one |

Wrong guess: listen backlog overflow. `ListenOverflows` stayed at zero in the slow trials at 40,000/s. It did rise by 600-2,200 in some
runs at 250,000/s, mostly with four client threads, and those writers waited 1 s. The operations guide therefore sizes `net.core.somaxconn`.

What remains is CPU time. The killed process needs 140-220 ms to close its sockets, and its peers' sockets usually come last.
Two client threads were busy for 0.8 s with closing, connecting and reopening 10,000 writers. On this machine 250,000/s on
10,000 connections saturates them even without a fault, and the target is still missed. Slowest commit of that failover:

| Variant | Runs |
|---|---|
| Both changes | 1,205, 1,605, 1,695 ms |
| With the transport's separate thread for connecting (current) | 1,015, 1,102, 1,121 ms |
| Current, and sockets with a large read are read again out of turn (not kept) | 843, 1,093, 1,201 ms; later 1,078, 1,224, 1,288 ms |
| The same, and a coalescing interval of up to 50 µs per flushed writer (not kept) | 1,165, 1,381, 1,394 ms |

The extra reads did help with four client threads on the earlier transport, from at least 1.9 s to 1.1-1.5 s: the node's socket threads
were then saturated, and served the heaviest writer only about every 100 ms. A minimum writer window of 8 MB left that case at 1.6-2.2 s.

## SIGTERM, kill and switchover

A promoted node has never had many descriptors. In a multithreaded process, each doubling of the kernel's descriptor table
waits for an RCU grace period: seven doublings took 15-34 ms each in a test program. `accept` blocks for that time. A node now
grows the table when it starts. With SIGTERM at 40,000/s and 64 connections, ten trials each in alternating runs:

| | Gap, median / worst | Slowest commit |
|---|---|---|
| Before | 6 / 22 ms | 25 / 46 ms |
| After, with the changes of the next section | 8 / 18 ms | 15 / 27 ms |

Wrong guesses: the 50 ms tick, a retry delay and the etcd hedge. The logs show an active epoch 6-10 ms after the signal.

## Silent member

Wrong guess: a client that waits for a second timeout. In every slow trial commits resumed on time, and then the backlog
drained slowly. A writer leaves a silent primary when any node reports a new one, and a reader after 300 ms of silence.

- **Page faults.** The backlog grew the heaps of the nodes and the load generator by up to 67 MiB each in one trial. Touching
  memory cost 0.5 ms per MiB, and 3.3 ms once 9 GB were in use, probably because the virtual machine's host had not backed
  those pages. Slow trials were among the first of a run with 4 GB logs in memory. A node now prefaults 288 MiB instead of 160, and
  `rwal bench` 192 instead of 64. Growth fell to at most 1 MiB; a node's resident memory is now 311 MiB from its start.
- **Late detection.** Timeouts were checked every 50 ms. The next tick now comes when one expires.
- **A second window.** On activation the primary sequenced another window of up to 32 MiB before it confirmed the first, which took
  about 30 ms of CPU time. The window now shrinks first.

The three changes were measured together, in four trials each at 250,000/s:

| Fault | Gap before | After | Slowest commit before | After |
|---|---|---|---|---|
| Primary paused | 269-320 ms | 227-293 ms | 360-480 ms | 292-428 ms |
| Standby paused | 317-354 ms | 276-310 ms | 328-423 ms | 286-322 ms |

Fair queueing magnifies any loss of capacity during the drain, because the heaviest writer finishes last. By calculation, with 64
Zipf writers and a gap of 300 ms, its latency grows by a further 55 ms at 2.5 times the offered rate, and by 170 ms at 1.5 times.
Serving the oldest commit first would avoid that, but light writers would then wait behind heavy ones, so it was not built.

## Overlapping faults

Network namespaces with links of 600 Mbit/s reproduced the long gaps at 40,000/s: the spare was cut off for 2.5-3 s, and the primary was
paused 1.2 s after its return. The gaps were 1.1-1.6 s, of which activation took 0.8-1.3 s. The spare needs about 120 MB, which takes
1.7 s on such a link, and the new epoch cannot start without it. Wrong guess: the background pacer, which does not pace a candidate.

**Stale heartbeats.** A connection that a node closed during a partition keeps retransmitting. After the partition it could deliver
old heartbeats and then its FIN, so the receiver started a stream on a dead connection or abandoned an epoch. This is inferred from
the logs, not from a packet trace. A node now closes the heartbeat connection of a silent peer. With the standby cut off and no spare:

| | Time from the end of the partition to the next confirmation | Trials with a stream timeout or an abandoned epoch |
|---|---|---|
| Before | 204-650 ms | 4 of 8 |
| After | 2-373 ms | 0 of 8 |

Peers still reconnect only every two failure timeouts. A shorter interval could interrupt every TLS handshake on a busy machine.
The gap of 5.1 s after a power loss on all machines was not reproduced.
