# Paced rounds and the cost of sockets

[transport-costs.md](transport-costs.md) has the later changes: priorities instead of equal turns, and a pause only for commits.

## Problem

Under the platform load the handlers were 90-95% busy whatever their work cost ([handler-cost.md](handler-cost.md)), and pinning them had halved p99.

Two machines appear below. The *idle machine* is an otherwise idle virtual machine with 32 Zen 3 cores, and runs all 12 nodes. The *shared machine* is 8 Zen 5 cores
beside compilers, and runs a quarter of the load on 3 nodes. Its speed varies by half within a minute. All builds are Clang unity builds.
The variants of one table were switched at run time within one run, for 2 or 3 s each, so only the rows of one table are comparable. A percentile is the mean of its seconds' values.

## What a handler does

On the idle machine at 350,000 commits/s, with pacing and before the later changes, for one handler:

| | Each second | Share of a core |
|---|---|---|
| Reads of a socket, with TLS and decoding | 17,700 | 20% |
| `Node` | 51,000 messages | 40% |
| Writes to a socket, with TLS | 16,600 | 26% |
| Wake-ups | 500 | |

A write costs 16 µs and a read 11 µs. The model of this load made 15,500 writes per second on each node, so the count was not the gap.
A saturated handler already used each socket only about once for each flush. The count is the number of busy sockets: four clients, four standbys and four primaries.
Heartbeats add 1,100 writes and as many reads. Blocking and waking a thread costs about 25 µs on these machines, and the nodes and clients did it 100,000 times per second.

## Why pinning had helped

| Variant, idle machine | p50 and p99 at 350,000/s, ms | The same with the hot log | Cores for which handlers waited, with it |
|---|---|---|---|
| Default, before and after the others | 5.9, 14.3 and 4.8, 10.3 | 8.2, 19.1 | 1.8 |
| Each handler pinned | 6.1, 16.3 | 7.8, 16.9 | 2.1 |
| Also, its process's other threads avoid that core | 5.7, 14.9 | 8.8, 18.9 | 1.7 |
| All other threads avoid all handlers' cores | 4.8, 10.2 | 7.5, 17.9 | 0.0 |
| Also, each flush thread is pinned | 5.0, 11.9 | 10.0, 23.1 | 0.1 |

The gain did not repeat. Reserving cores removes the handlers' waits, and adds as much to those of the other threads. On the shared machine it gave 10-20%.

Threads that sleep on a timer were never stacked while the machine was half idle, so `sched_vcpu_pack` did not show in that test. It ran on the shared machine, where that setting is 9 instead of 15. The nodes' threads were stacked, beside idle cores, while that machine was nearly full.
That fits the scheduler's `SIS_UTIL` rule, which searches fewer cores for a woken thread as the total utilization nears 85%. This was inferred, not traced.
So the product pins nothing, and the changes below lower the total CPU time and the number of wake-ups instead.

## Changes

| Change | Measured by itself |
|---|---|
| A pause after each cycle (`RoundPacer`), with turns and slices | Shared machine: handlers 0.72 to 0.62 cores, reads 15,400 to 8,800/s, p50 1.8 to 2.2 ms, p99 unchanged. Nothing on a saturated handler. |
| Background events in slices of 64 KiB (`BackgroundEventQueue`) | Idle machine: time in rounds of over 1 ms fell from 31% to 18%, but the host's steal time fell too. |
| Batches and commits in separate rounds (`InputRotation`) | Shared machine: time in rounds of over 125 µs fell from 17% to 10%. Latency was within the noise. |
| Feeds every 15 ms instead of 5, with many active logs | Shared machine: the other loops 0.5 to 0.4 cores. A reader's lag grows by up to 20 ms. |
| One background loop for the first 32 shared sockets | Not measured alone |
| Frames are decoded in place, and acknowledgments without an allocation. Channels are preloaded. | Not measured alone. The network code stayed at 15% of a handler, while `Node` became cheaper too. |

The pause is proportional to the work, so a light load has none. The end of a flush interrupts it. Nodes with fewer than 16 active logs do none of this.

With 32 logs on 3 nodes of the idle machine, at 250,000/s, the pause cost more than it is worth. Its limit is therefore 2 µs for each active log. That rule has not been measured on that machine.

| 32 logs | p50, ms | p99, ms | Cores of the handlers and socket loops |
|---|---|---|---|
| A pause of up to 350 µs, first and last | 3.3, 3.5 | 5.3, 5.5 | 3.7, 3.9 |
| No pause | 3.05 | 4.75 | 4.5 |
| No pause, turns or slices | 3.15 | 4.8 | 4.5 |
| The pause, and no offloading | 3.15 | 4.55 | 2.7 |

## Pairs in one direction

A stream's socket belongs to an ordered pair of nodes. The placer now orders a log's roles along the cycle of the racks, so a node has two standbys and two primaries instead of four of each.
A failed node's primaries then move to two nodes instead of four.

The guess was 15% of a handler, from a fixed cost for each system call. With all changes, reads and writes fell by over a third, but their share of a handler only from 46% to 43%.
That later run also had the hot log, and the sockets of medium logs on the handlers. Most of the cost is probably for each byte and message, in cache misses. The change was not measured alone.

## The hot log's sockets moved 300 times per second

`LoopBalancer` returned sockets to the handler when its utilization plus their bytes would fit. A paced handler looks half idle, and on these machines a core moves 470 MB/s, not the assumed 1,250.
The sockets therefore returned, saturated the handler, and left again. One burst also made a light socket look heavy. With many logs, sockets now leave only for 120 MB/s of heavy ones, and stay away while that lasts.
On the shared machine with a hot log of 200,000/s, a forced version of that rule lowered p99 from 34-44 to 14-19 ms, for 0.4 cores. Never offloading collapsed on the idle machine, when a socket still got only one read of 64 KiB in each round.

On the idle machine, the final rule had 0 to 2 moves per second and a p99 of 19-26 ms, and the earlier one 326 moves and 40 ms.

## Where it stands

The whole load on the idle machine, in a run of 58 s that had all variants. Nothing was refused, and no epoch changed. **The target for p99 is missed.** Latency followed the time that the host withheld.

| Interval | Withheld, cores | p50, ms | p99, ms | Cores of the nodes |
|---|---|---|---|---|
| Four with the defaults | 2.9-4.5 | 7.9-9.8 | 19-26 | 15.1-15.6 |
| One with batches and commits in the same round | 0.9 | 6.5 | 14 | 16.3 |

| Threads, with the defaults | Cores | Cores for which they waited |
|---|---|---|
| Handlers | 8.4 | 2.1 |
| Background loops | 3.3 | 2.6 |
| Flush threads | 2.2 | 0.6 |
| Socket loops | 1.1 | 0.6 |
| The benchmark's clients | 6.6 | 4.1 |

The handlers complete only 1,200 cycles per second, and a commit waits for three. Two thirds of the machine's cores are busy, and each thread of a commit's path also waits for a core.
The background loops take 2.4 ns for each byte, which no pacing changed. On the shared machine, while it was quiet, a hot log of 180,000/s beside 250 logs at 40,000/s had a p99 of 3.5-4.1 ms.

## Not adopted

| Option | Reason |
|---|---|
| Link-time optimization with GCC 12 | Two clusters side by side: 5-8% less time in `Node`, 3% in the handler. With fat objects the program took 39 CPU minutes to build. |
| Clang's unity build instead of GCC's release build | The same CPU time within 5% |
| io_uring | Not built. It saves the entry into the kernel, and the cost is in TCP and in wake-ups. |
| A smaller `Message` | Moving and destroying it is about 1% of a handler, and every user would change. |
| One frame for the batches of all logs | Not built. One write already carries them, and a frame's header costs far less than its replica's visit. |
| A higher priority for the commit path, `SCHED_IDLE` for the background loops, or other time slices | No gain on the idle machine |
| Pauses in the other loops, or fuller socket loops | No gain on the idle machine |
| A second deciding thread | The machine has no free core under this load. |
