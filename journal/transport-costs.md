# Sockets, turns and cores under the platform load

## Problem

The worst log's p99 was 9.9-11.7 ms against a target of 5, and a model with the same bytes, sockets and TLS reached 3.3-4 ms.

All figures are from an otherwise idle virtual machine with 32 Zen 3 cores, at full size, in Clang unity builds. Temporary probes put the send time into every eighth frame, and timed each round and socket call.
They cost about 0.4 cores. The variants of a series were switched within one run, in random order, for 1.5-3 s each in total. A p99 is the median over windows of 50 or 100 ms, of all logs together.
Equal variants differed by up to 0.3 ms in p50 and 1 ms in p99.

## rwal beside the model

Cores of the nodes and the clients together, at `ff8f2a32`, on the same machine and with 0.1-0.3 withheld cores:

| | Model | rwal |
|---|---|---|
| p50 and p99, ms | 2.3, 3.7 | 5.4, 10.7 |
| All | 15.2 | 23.6, and 22.1 in the profile of the next rows |
| Kernel | 8.0 | 7.1 |
| libcrypto and libssl | 3.4 | 3.2 |
| libc, mostly copies | 1.4 | 2.5 |
| The program, with its allocator and CRC32C | 2.4, of which 1.5 is a busy loop | 9.3 |
| Socket writes per second | 338,000 | 230,000 |

**Sockets and TLS cost what they cost in the model.** The difference is the program's own code, and the flush threads. A write costs 20-23 µs and a read 17-21 µs with decoding.
Waking a halted core costs the waker about 20 µs. The excess in libc was `REP MOVSB`, which takes 0.34 instead of 0.011 ns per byte when the buffers alias. Avoiding it saved 0.5 cores.

## Where a commit waited

Mean and p99 in µs, at `ff8f2a32`. A hop lasts from the sender's message to the receiver's handler.

| Stage | Other nodes | Light logs on the hot log's primary | The hot log |
|---|---|---|---|
| Client to primary | 760, 3,400 | 1,360, 5,800 | 710, 2,400 |
| Primary to standby | 700, 2,900 | | 880, 3,400 |
| Oldest command to the start of a flush | 530, 1,400 | 1,210, 2,400 | 1,120, 2,400 |
| Flush | 790, 1,700 | 1,490, 2,400 | 1,350, 2,900 |
| End of the flush to the handler | 190, 1,200 | 350, 1,700 | 210, 1,000 |
| Standby to primary | 470, 2,400 | 770, 2,900 | 730, 2,400 |
| Primary to client | 310, 1,200 | 310, 1,200 | 340, 1,200 |

The hot log adds most through the flushes of its two members. The tail of the hops has two causes: a message waited for a whole cycle of the handler's turns, and handlers waited for 1.4 cores while a quarter of the machine was idle.

## First series

With 0.1-0.3 withheld cores.

| Variant | p50, ms | p99, ms | Cores of the nodes |
|---|---|---|---|
| Default | 5.4 | 10.7 | 16.1 |
| No pause | 5.7 | 11.1 | 16.6 |
| A pause of 700 µs | 5.8 | 10.2 | 15.8 |
| No turns and no pause | 6.3 | 11.5 | 16.5 |
| Only streams leave the handler | 6.6 | 15.2 | 15.6 |
| No socket leaves it | 15 | 154 | 15.1 |
| Polling on the hot log's nodes | 5.6 | 11.4 | 16.9 |
| The program's code in small pages, instead of huge ones by `MADV_COLLAPSE` | 5.4 | 10.7 | 16.2 |
| Each handler pinned | 5.2 | 9.6 | 16.3 |
| Also, all other threads avoid those cores | 4.7 | 9.6 | 16.9 |
| The same for the clients' network threads | 4.6 | 8.6 | 16.8 |

Huge pages for the code gave nothing, and were not adopted. Exclusive cores need an agreement between processes, which a node does not have.

With 32 logs on 3 nodes, a hop takes only 150-250 µs, and no variant changed the p99 of 4.0 ms. The flush (1,080 µs) and the wait for it (1,030 µs) decide.

## Acknowledgments and batches go first

A peer writes its batches once in a round, and its acknowledgments once in a flush. Reading them at once therefore adds no read. Only commits arrive so often that a later read saves system calls.
`InputScheduler` replaces the rotation of equal turns, and the pause now covers only the writers' sockets.

## Background loops have the policy SCHED_IDLE

The scheduler looks at only a few cores for a woken thread, and skips those that the host has descheduled. If it finds none, the thread waits behind another one, and the tick is 4 ms.
It does count a core with only `SCHED_IDLE` threads as free.

The host withheld 4.3-6.8 cores during the second series, so only its large differences count.

| Variant | Withheld cores | p50, ms | p99, ms | Cores for which handlers waited |
|---|---|---|---|---|
| The rotation of equal turns | 5.4 | 13.8 | 29 | 2.2 |
| `InputScheduler` | 4.3 | 5.7 | 14 | 2.1 |
| Also, background loops yield between system calls, twice | 4.6, 4.6 | 9.9, 5.2 | 21, 14 | 2.4, 2.2 |
| Also, handlers yield after each round | 5.1 | 8.5 | 19 | 2.4 |
| Yields, and nice -10 for the commit path | 6.8 | 13.8 | 30 | 2.1 |
| Yields, and a time slice of 100 µs for handlers | 4.6 | 8.4 | 19 | 2.5 |
| Yields, and handlers never block | 4.5 | 11.0 | 24 | 1.0 |
| Yields, and all sockets leave the hot log's handlers | 5.5 | 14.2 | 29 | 2.8 |
| Yields, and `SCHED_IDLE` for the background loops of nodes and clients | 4.8 | 4.4 | 12 | 0.5 |

The background loops then waited three times as long as they ran. That run also refused commits, and a reader lagged by over 20 s; which variant caused it is not known.
`IdlePriority` therefore has a watchdog. A loop that has not drained its sockets 20 ms after a round was due gets `SCHED_BATCH` back for at least 30 ms.
Without `CAP_SYS_NICE` or `RLIMIT_NICE`, a thread cannot leave `SCHED_IDLE`, so it never enters it. An earlier test of this policy had shown no gain ([paced-rounds.md](paced-rounds.md)).

## Third series

The host again withheld 4.5-6.0 cores, so **neither change has been measured by itself at full size on a quiet host**. The watchdog then had 15 and 100 ms, and kept the loops at `SCHED_BATCH` for two thirds of the time.
Its present values follow from that, and were not measured at full size. Nothing was refused.

| Variant | Withheld cores | p50, ms | p99, ms | Cores for which handlers waited |
|---|---|---|---|---|
| The rotation, and no `SCHED_IDLE` | 5.2 | 8.5 | 17.0 | 2.2 |
| `InputScheduler` | 5.0 | 8.1 | 17.3 | 2.1 |
| Also `IdlePriority`, twice | 5.3, 5.0 | 8.1, 7.8 | 16.1, 16.1 | 1.6, 1.6 |
| That, with no pause | 5.2 | 7.8 | 16.3 | 1.5 |
| That, with a pause of 800 µs | 5.4 | 8.3 | 17.7 | 1.8 |
| That, with one loop for the hot log's commits and one for its stream | 5.1 | 7.6 | 15.1 | 1.5 |
| That, with each handler pinned | 4.5 | 6.9 | 14.5 | 1.1 |
| That, with exclusive cores | 5.7 | 7.5 | 15.6 | 0.1 |
| That, with 72 TLS handshakes in each 470 ms | 4.5 | 9.9 | 22.3 | 2.7 |
| The same, on threads with `SCHED_BATCH` | 5.0 | 10.4 | 22.6 | 2.8 |

**Bursts of handshakes still delay commits on a full machine.** They run on their own threads, but take 3-5 ms of CPU time each, and the script that opened them ran on the same machine.
The profile of those threads shows generic elliptic-curve code, which fits the machine's OpenSSL policy: it prefers P-384, and rwal keeps that order ([handshakes.md](handshakes.md)).

## The pause

On 8 quiet Zen 5 cores, with 3 nodes and 250 logs at 130,000 commits/s:

| Variant | p50, ms | p99, ms | Cores of the nodes |
|---|---|---|---|
| The rotation without a pause, and no `SCHED_IDLE` | 1.86 | 2.9 | 3.2 |
| No pause | 1.76 | 2.5 | 3.2 |
| At most 350 µs | 1.93 | 2.7 | 3.0 |
| 550 µs | 2.21 | 3.2 | 2.9 |
| 700 µs | 2.22 | 3.2 | 2.6 |
| At most 350 µs, with 18 handshakes in each 470 ms | 2.04 | 3.0 | 3.2 |

The pause buys CPU time with latency. The full load took 17.0 cores with 350 µs, against a target of 16, and its latency did not depend on the pause in any series. The limit is therefore 500 µs. That value was not measured at full size.

## What stands in the way

A commit passes about ten threads, on a machine that is 70% busy. Each can wait for a core, or be withheld by the host. Exclusive cores gained 0.8 ms of p50 and 2 ms of p99 in the first series.
The next steps are a handler that keeps its core, separate loops for a hot log's commits and its stream, and `IdlePriority` for the handshakes.

## The backlog of a failover

Sockets with a backlog now share a round's reads equally, and a turn's budget grows with the time since the previous one. Until its bulk socket is ready, a heavy channel has at most 512 KiB on the main socket
that the receiver's handler has not taken. `TCP_NOTSENT_LOWAT` would bound only the sender's buffer, and the receiver's grows to 32 MiB. These changes were not timed alone.
