# Limits of saturation, replay and reader lag

**Problem.** These figures met their requirements but not their goals. Runs took 4-8 s on 32 cores, on hosts of varying contention.

## Saturation, flush-only

The goal is twice PostgreSQL, about 3.4 million/s or 2.6 GB/s through each stage. Near 2.1 million/s two threads are full, and commits near p99
wait 21 ms for the stream to the standby. Flush threads are busy for 45% of the time.

| Thread | Busy | Largest parts |
|---|---|---|
| The standby's handler | 99% | Copy from the socket 27%, CRC32C 19%, parsing 10% |
| The primary's stream | 95% | Copy to the socket 57% |
| The primary's handler | 93%, with polling | Copy into batches 33% |

| Design | Million/s | Without it | Kept |
|---|---|---|---|
| Socket writes of 1 MiB instead of 256 KiB | 2.34, 2.44, 2.23, 2.34, 2.15, 2.31 | 2.17, 2.19, 2.31, 2.18, 2.12, 2.22 | Yes |
| Twice the outstanding commits | 2.02 | 1.97 | |
| Flushes in two halves from 2 MiB | 2.09 | 1.97 | No |
| No spare | 2.16 | 1.97 | |
| 11 socket threads instead of 7 | 2.24 | 2.02 | No: 64 connections use four either way, so this row shows the noise |
| [Two streams](commit-path-trade-offs.md) | 2.25 | 2.20 | No |

At 1.5 million/s the larger writes had a p99 of 4.36, 4.23 and 4.82 ms against 4.59, 4.42 and 4.98. While the host withheld CPU time they were worse: 6.5, 10.5 and 23
against 4.8, 6.3 and 11. Verifying a commit now takes 78 instead of 97 ns in a microbenchmark, through inlining and one CRC32C call per entry
for the checksums; the gain in saturation is below the noise.

The goal needs all three stages in parallel, including the sequencer's copy. That redesign would serve only loads above eight times the peak.

## Saturation, reference

A flush of 8.4 MB takes 11.3 ms at the median. The device is idle while the first part is copied, and each of the two parts pays the flush delay.

| Design | Million/s | p50, ms |
|---|---|---|
| A quarter first, 20 ms window (kept) | 1.05 | 33 |
| An eighth first | 1.05 | 34 |
| One part | 0.94 | 36 |
| 40 ms window, twice the outstanding commits | 1.11 | 59 |

The last row reaches 86% of the bandwidth. 95% needs still larger flushes, and every commit under overload would wait for them, a light writer's too.

## Replay

The reader's network thread is 94-100% busy: the copy from the socket takes 31%, CRC32C 18% and parsing 11%. The node's read thread is at 82-89%, with the same
parts. Reads of 2 MiB instead of 512 KiB gave 2.82, 2.72, 2.76 and 2.33 million/s against 2.20, 2.19, 2.68 and 2.29. They were not kept: they also miss
3 million, and a member's commits would share the disk with four times longer bursts of reads.

## Reader lag

A batch reaches the spare after its commit, and then the reader, so the lag is two transfers and verifications of a whole flush.

| Design | p99 lag, ms | Without it | Commits' p99, ms | Without it |
|---|---|---|---|---|
| Read from the primary | 1.88, 1.66 | 1.08, 1.26 | 4.33, 3.44 | 2.11, 2.16 |
| Ship to the spare before the commit | 0.71, 1.50, 2.46 | 0.69, 0.75, 2.41 | 1.84, 2.79, 3.57 | 1.89, 1.83, 2.10 |

Neither was kept. Three more pairs of the second, on a contended host, were all worse.

## 10,000 connections

Each commit is its own frame: 224,000 frames and 184,000 confirmations per second, against 166,000 and 86,000 on 64 connections. A traced run had a p99 of 2.16 ms,
with 1.2 ms of it at the disk. In single runs, 11 socket threads instead of 7 gave 10.6 ms, and coalescing for 300 µs gave 5.9 ms.

## All processes on 8 cores

64 connections need about 5.5 cores without polling, so runnable threads wait for 15-35% of the time. p50 / p99 in ms of two runs at 250,000/s, flush-only:

| Design | First | Second |
|---|---|---|
| Default | 1.65 / 3.54 | 2.20 / 5.37 |
| The spare's sender does not poll | 1.52 / 4.33 | 1.49 / 3.00 |
| The same, and polling stops after 3 contended yields | 1.56 / 3.87 | 2.09 / 7.05 |
| The same sender, and coalescing for 300 µs | 1.52 / 2.87 | 1.93 / 4.55 |
| No polling | 1.85 / 3.41 | 2.38 / 5.51 |
| Default, 8 connections | 1.23 / 1.71 | 1.34 / 2.51 |
| PostgreSQL | 2.44 / 3.25 | 2.70 / 5.39 |

No threading variant lowered p99 beyond the noise. Fewer connections do, because they send fewer messages.
