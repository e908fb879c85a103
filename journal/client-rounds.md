# The client's rounds under the platform load

## Problem

The four clients of the platform load took 7.0 cores, and the benchmark gave each two network threads, where the library's default is one.

All figures are from an otherwise idle virtual machine with 32 Zen 3 cores. Temporary hooks timed one commit in 32 or 64 at five points. *Withheld* is the host's steal time, in cores.

## Where the time went

One network thread for each client, 0.36 withheld. Times are in µs. The limit assumes a send interval of 480 µs, and hops that cost one write and one read.

| Stage | Mean | Its own p99 | Mean among the commits around p99 | Limit of the mean |
|---|---|---|---|---|
| Arrival to submission | 218 | 1,380 | 351 | 80 |
| Submission to the send | 514 | 3,039 | 1,041 | 240 |
| To the primary's handler | 983 | 5,155 | 3,406 | 50 |
| To the confirmation's send | 3,640 | 10,390 | 9,420 | 1,400 |
| To the callback | 487 | 2,969 | 1,189 | 50 |

| Threads of the four clients | Cores | In the kernel | Waiting for a core |
|---|---|---|---|
| Network threads of the writers | 3.19 | 1.30 | 0.28 |
| Their socket loops, for the hot log | 0.55 | 0.28 | 0.25 |
| Generators | 1.38 | 0.23 | 0.47 |
| Network threads of the readers | 1.17 | 0.31 | 0.58 |
| Verifiers | 0.45 | 0.05 | 0.35 |
| Collector | 0.21 | 0.01 | 0.08 |

A round of the writers' thread took the commits of all 12 sockets, and then wrote all of them. A commit waited for up to 11 other writes, and so did each confirmation.
Those long rounds also made the thread offload the hot log's socket. Two threads were no better in the same series, but had more steal time.

Three suspects were cleared by reading the code. Readers have their own sockets and threads, so no bulk data precedes a confirmation. The benchmark spreads the checkpoints' phases evenly.
The interval follows the latency only above a median of 7.7 ms, and then lowers the load.

A commit is copied into its writer's block with one checksum, and then three times in user space and once by the kernel on the way through TLS. It takes two locks at its submission, and a light writer allocates a block for every fifth.

## Lanes

Each shared socket now has its own interval, and a round sends on at most three. The variants took turns every 0.5 s in one run of 38 s, with 0.9 withheld.
Each value is the median of those turns. All variants have one network thread.

| Variant | p50 and p99 of the other logs, ms | Of the hot log | Cores of the writers' loops | Of the nodes |
|---|---|---|---|---|
| All sockets in one round | 4.27, 8.79 | 5.67, 9.93 | 3.55 | 16.0 |
| **Three sockets in a round** | 3.89, 8.27 | 5.17, 9.71 | 3.41 | 16.1 |
| Also prefetching of queues and payloads, and reuse of a writer's block | 3.90, 8.43 | 5.35, 8.90 | 3.38 | 16.1 |
| Also a third of the interval for a socket with 16 KiB in it | 3.86, 7.96 | 5.30, 9.37 | 3.44 | 16.1 |
| That with an interval of 720 µs | 3.91, 8.16 | 5.39, 9.58 | 3.29 | 16.0 |
| That with 960 µs | 4.08, 7.89 | 5.24, 8.95 | 3.19 | 15.9 |
| 720 µs, and a generator that wakes every 80 µs with the shortest time slice | 3.96, 8.14 | 5.45, 10.05 | 3.31 | 16.0 |
| 720 µs, and spinning generators and network threads | 4.07, 10.07 | 6.10, 12.30 | 3.89 | 15.2 |
| 720 µs, and `SCHED_IDLE` for the benchmark's background threads | 3.73, 7.60 | 4.91, 8.06 | 3.32 | 16.0 |

Lanes take 0.4 ms off the median. The mean to the primary's handler fell from 692 to 553 µs and that to the callback from 327 to 234 µs, and the socket loops no longer start.

The prefetching and the interval of heavy sockets are within the noise. `395b6912` has them, and `b6f67a6b` removes them. The wrong guess was that the thread's own code, a third of its time,
is mostly cache misses that can overlap.

## The threads that verify

The largest gain in that table came from the benchmark's own background threads, which use 1.8 cores. It showed in every stage, also in the nodes'. The probable cause is that a woken thread
is queued behind one of them, and waits until that one blocks or the 4 ms tick ends its slice. They now use `IdlePriority` during a load on many logs, so they still verify every commit and cannot starve.
The table's variant set the policy from outside, without that class's watchdog.

Yields in those threads were built, and removed without a measurement, because they gained nothing in the nodes' background loops.

## A missing `vzeroupper`

On Zen 5 the generator computed a payload 2.4 times more slowly than the verifier did. ISA-L's AVX-512 checksum returns with the upper halves of the vector registers in use, which slows the SSE code after it.
In a loop, a payload took 95 ns, with a checksum 357 ns, and with a `vzeroupper` after that 137 ns. `compute_crc32c` now ends with one. Zen 3 has no AVX-512, and gains nothing.
