# Flushes on a real disk

**Problem.** On a virtio disk, p99 was 0.51-0.90 of PostgreSQL's, against 0.45-0.47 on the modelled disk. Each flush woke its thread twice,
for the write and for the cache flush, and `schedstat` showed that thread waiting for a core 7-12% of the time.

## What the device allows

A small program ran two or three threads that write 195 MB/s each with `RWF_DSYNC`, and computed the latency of a commit with an instant network.
Two runs of 2 s, as p50 / p99 in µs:

| Writers | First run | Second run |
|---|---|---|
| Two, buffered, on 64 MiB files, as `minimal` | 460 / 927 | 444 / 742 |
| Two, direct, on 2 GB files | 403 / 698 | 338 / 612 |
| Three | 478 / 817 | 496 / 814 |
| Three, with polled io_uring | 381 / 596 | 401 / 764 |
| Three, of which one flushes every 1 ms | 361 / 684 | 356 / 752 |

## In the product

p99 in ms of alternating 4 s runs with three nodes on one device. Pairs from hosts that withheld much CPU time (5-27 ms for both) are left out.

| Design | 250,000/s | Without it | 40,000/s | Without it | Gap after a kill |
|---|---|---|---|---|---|
| Polled Linux AIO (ac2405d, removed in 41ac4d7) | 1.34, 1.84, 1.51 | 3.47, 3.60, 1.75 | 1.06, 1.00, 0.97 | 1.34, 1.32, 1.32 | 73-98 ms |
| Polled io_uring (kept) | 3.08, 1.23 | 5.18, 1.48 | 1.09 | 1.16 | 14-17 ms |
| With polling, a spare that flushes every 1 ms (20d9d3c, removed in da17901) | 1.75, 1.21, 1.21 | 1.13, 1.61, 1.10 | | | |

- Polling costs 0.75 cores on each node. It stops on an idle log, on a disk that needs over 2 ms, and when other threads need the core.
- AIO came first because containers allow it, and because a killed process seemed to keep its directory lock until its write ended.
  That was wrong: while another process read its `/proc` entry, the lock was released early in 37 of 50 kills. Its exit also waits for
  RCU grace periods before it closes its sockets, which delayed the failover.
- With io_uring, a dead process's write overwrote its successor's in 5 of 50 kills of a test program. A request holds its file open, so each file
  now has a lock that the successor waits for: 0 of 50.
- The small program predicted a gain from the delayed spare. The product showed none, and on the reference profile p99 rose from 1.89-2.02 to 2.01-2.21 ms.

## 40,000/s

Three quiet series gave 1.25, 1.09 and 1.35 times the p99 of `minimal`, with a lower p50. Guesses were the scrub's reads and the single network
thread. p99 in ms of six alternating 6 s runs with 1 GB logs:

| Design | p99 | Primary's cores |
|---|---|---|
| Socket threads from 90 MB/s | 1.11, 1.04, 0.99, 1.00, 0.91, 0.83 | 2.2-4.0 |
| The same, with one scrub step per second | 1.11, 1.07, 0.96, 1.11, 0.90, 0.82 | 2.2-5.4 |
| Four socket threads (kept) | 1.13, 0.93, 0.94, 1.02, 0.76, 0.82 | 6.7 |
| The same, with one scrub step per second | 0.94, 1.06, 0.91, 0.95, 0.84, 0.83 | 6.7 |
| `minimal` | 1.07, 1.07, 1.12, 1.14, 0.91, 1.00 | |

The scrub has no effect. This load was also so near the threshold that connections kept changing threads. On 8 shared cores, two socket threads
gained nothing in five pairs and used 3.5 cores instead of 1.3, so only nodes with four have the lower threshold.

The log's size matters more. In three further series, 1 GB logs gave 1.17, 1.10 and 0.93 ms, and the default 4 GB gave 1.07-1.32 ms, against 1.09-1.18
for `minimal`, which rewrites 64 MiB. Whether the device suffers from the larger range or from the 12 GB just prewritten was not separated.
