# The limits of one log

`benchmarks/run 'one-log-*'` has the cases. The figures are single runs of 2.5-3 s with TLS on an otherwise idle 32-core virtual machine, in Clang builds, unless stated.
The series ran on different hosts, so only figures of one series are comparable.

## Where it stood

| Case | rwal | PostgreSQL | Target |
|---|---|---|---|
| Saturation, million/s | 1.97 | 1.83 | 1.1x |
| p99 at 1,000,000/s, ms | 33.8; a catalog log 5.6 | 6.3 | 0.6x |
| Saturation on reference disks | 77% of the bandwidth | | 80% |
| p99 at 250,000/s on 8 cores, ms | 2.9; a catalog log 2.5 | 3.2 | 0.6x |
| The same with 64 connections | 19.8 | | 3.3 |
| Bursts, p99 in ms | 8.9 | | 4 |
| Commits of 1 MB, p50 in ms | 7.4 | | 4 |

## The tail that release 0.4 did not have

[Earlier series](io-threads.md) blamed offloading and bulk sockets, and cleared both. A timeline with intervals of 10 ms showed that the slow commits came 0.5-1 s after the start.
That is when a writer connects to the standby in advance.

| Cause | Effect | Change |
|---|---|---|
| The client's network thread ran that TLS handshake itself. So did a node's loop for its outgoing ones. | 4-12 ms with two connections | A loop that has carried payload within 100 ms leaves them to a handshake thread. |
| 64 handshakes started within 0.5 s. | They took three of the eight cores. | A client thread starts one in 25 ms, or in 10 ms if it has many. With 4 ms, 2,500 connections on 8 cores had a p50 of 21-31 ms for 4 s. |
| A new socket made the kernel double the descriptor table, which waits for an RCU grace period. | One stall of 30-50 ms with 64 connections | The client grows the table at its start, as the node does. |

The third cause appeared only after the first two were fixed. Short runs overstate all three.

## Hand-offs

Waking a thread takes 40-150 µs on these machines, because its virtual CPU has halted. Pinning did not change that in a microbenchmark, and did not improve p99 at 250,000/s or 1,000,000/s.
One series at 1,000,000/s, as mean stages in µs:

| Variant | To the primary | To the standby | Acknowledgment | Confirmation | p50, ms | p99, ms | Members' CPU, s per million |
|---|---|---|---|---|---|---|---|
| Blocking | 711 | 1,263 | 411 | 588 | 4.36 | 11.2 | 6.7 |
| Polling | 296 | 372 | 121 | 337 | 2.34 | 6.9 | 11.7 |
| Polling, 600 instead of 300 MB/s for each socket | 224 | 255 | 99 | 262 | 2.11 | 4.6 | 11.5 |
| The same with batches of 64 KiB | | | | | 2.93 | 7.5 | 10.5 |

The last run had much steal time. Threads now poll while one log has over 330 MB/s or frequent bursts, if the process has 16 cores and at most two active logs. The first threshold was 150 MB/s, which at 250,000/s raised the members' CPU from about 9 to 15 s per million or more.
On 8 cores it lowered p50 from 1.57 to 1.33 ms, and left p99 at 2.6.

Moving sockets takes as long as a burst of 5 ms. With the sockets always on the handler, bursts had a p99 of 16.3 ms; always offloaded, 6.6; and offloaded with polling, 4.0.
With over four bursts in each second, the sockets therefore stay offloaded, and the threads poll.

## Large flushes

The copy into tmpfs runs at about 2 GB/s, and writes to one file exclude each other. The guess was that with parts of one and three quarters, the device waits for both copies.
Flushes of 7 MiB or more now have parts of 1:2:4. **That gained nothing:** saturation on reference disks was 988,000/s before and after, on different hosts. The parts are gone: see [staged flushes](one-log-copies-and-stalls.md#staged-flushes).

## Catch-up

| Cause | Change | Rejected |
|---|---|---|
| After a restart, the source read each segment once for its index and once for its batches. | The index needs only the frame headers. Their log offsets show each truncation. | An index in the snapshot: up to 1 MB more in each. A cache of the scanned segment: the scan would not overlap the sending. |
| The receiver prewrote each segment. | A node that lacks over two segments allocates them instead, a few at a time. | |

On a busy machine both together raised the rate from 325 to 641 MB/s, including 0.5 s for the node's start. They were not measured separately. Offline checks still verify every batch.

## Lookups for each flush

A flush looked up each file that a recovery would read, about 15 µs in a profile. It now looks up the directory, and the files only if its change time is new or under 2 s old. The current segment is still looked up after the write.

## Results

Series A polled from 150 MB/s on, and preceded the changes to the descriptor table and to large flushes. Series B is `20e05548`.

| Case | A | B | PostgreSQL in A, in B |
|---|---|---|---|
| Saturation, million/s | 1.90 | | 1.67 |
| p99 at 1,000,000/s, ms | 3.56; a catalog log 5.7, with more steal time | 4.20 | 7.46, 7.23 |
| Saturation on reference disks | 77% | 77% | |
| p99 at 250,000/s on reference disks, ms | 2.34 | 3.57 | |
| p99 at 250,000/s on 8 cores, ms | 2.57 | | 3.34 |
| The same with 64 connections | 30.1 | 8.2 | |
| Bursts, p99 in ms | 2.93 | 3.51 | |
| Commits of 1 MB, p50 in ms | 8.5 | | |
| Catch-up of 1.9 GB, MB/s with and without the node's start | 658 | 651, 783 | |
| 10,000 connections with a kill, 21 s | | No refusal; p99 of a steady second 10-24 ms, of the run 259 ms | |
| 256 logs or ledgers on three nodes, p99 in ms | | 12.0, with steal time | 5.05 in B |

In B, the primary's CPU time at 250,000/s suggests that it offloaded without polling. Polling whenever a heavy log is offloaded may restore 2.3 ms, for about 4 s of CPU per million.

## What stood in the way

[The next round](one-log-copies-and-stalls.md) has later figures.

| Row | Obstacle |
|---|---|
| p99 and CPU at 250,000/s on 8 cores | The primary's handler is 85% busy with seven small rounds for each flush. Coalescing for 150 µs, with a standby that does not poll, gave 2.34 ms and 8.4 s instead of 2.57 and 8.8: too little to change a default. |
| 64 connections | About 130,000 messages per second, each 15 µs at either end, in bursts of 25-45 on one thread. Halving the coalescing interval lowered p50 from 3.4 to 3.0 ms. |
| Thousands of connections | While they connect to the standby, the loops wait for cores behind handshake threads, although a third of the cores is idle: p50 was 6-16 ms instead of 2.3 for 10 s with 2,500 connections on 8 busy cores. `SCHED_IDLE` was not tried, because it would starve the handshakes of a failover. |
| Commits of 1 MB | Each hop takes 1.4-2.3 ms, because one thread encrypts the frame, and the primary ships only whole commits. Fragments on four sockets would give about 4.7 ms by estimate, so it also needs shipping before the commit is complete. |
| The writer table | Its encoding takes 1.5 ms for 16,000 generations with a warm cache, on the handler. A copy for another thread would have the same cache misses. |
| A tailing reader | Each has its own TLS session, so the spare encrypts and sends every byte for each. |
