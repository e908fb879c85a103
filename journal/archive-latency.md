# Commit latency beside the archive

## Problem

At 250,000 commits/s with TLS on 8 cores, a `file://` archive raised p99 from 2.2 to 4.3 ms, and the median by only 0.1 ms.
The uploader and the verifier each ran for about 20 ms per object without blocking.

In a scheduler trace of 2 s on a busy host, the nodes' and the client's loops and flush threads waited over 250 µs behind an archive thread at least 60 times,
for 3 ms on average. That is about the scheduler's tick. A short time slice lets a waking thread preempt only while the scheduler owes it CPU time.
The breakdown agreed: in the slowest 1%, `flush_wait` plus `flush` rose from 1.0 to 2.1 ms, although the archive reads from the cache.

## Method

Equal runs differ by more than most designs do. So a model of the two threads (SHA-256 and a tmpfs copy of 195 MB/s each) ran beside a cluster without an
archive, and changed its design every 258 ms. The commit trace assigned each commit to its window.

## Options

Cores 0-7 of a quiet 32-core Zen 3 virtual machine with Linux 6.18; 9 or 10 windows for each row; ms.

| Design of the model's threads | p50 | p99 | Median p99 of a window |
|---|---|---|---|
| No archive | 1.55 | 2.71 | 2.45 |
| Default policy, as before | 1.60 | 4.40 | 3.78 |
| `SCHED_IDLE` | 1.56 | 4.36 | 4.44 |
| `SCHED_IDLE`, evenly spaced bursts of 128 KiB | 1.57 | 3.14 | 2.94 |
| `SCHED_BATCH`, as in all rows below | 1.57 | 3.84 | 2.97 |
| Both on one core | 1.53 | 3.43 | 3.17 |
| Evenly spaced bursts of 1 MiB | 1.65 | 3.68 | 3.18 |
| Evenly spaced bursts of 128 KiB | 1.61 | 3.49 | 2.72 |
| A sleep of 30 µs after each 50 µs | 1.58 | 3.44 | 2.73 |
| **`sched_yield` after each 50 µs: chosen** | 1.55 | 2.84 | 2.52 |
| Yields, and a sleep after one that lost the core | 1.53 | 3.19 | 2.57 |
| Yields, and the two threads never overlap | 1.53 | 3.11 | 2.86 |
| Yields, and bursts of 1 MiB | 1.55 | 3.01 | 2.61 |

We expected `SCHED_IDLE` to be the lower bound, and it gained nothing. The chosen row moves the same bytes through the caches, so cache eviction is not the cause.

A yield can forfeit a whole time slice, which on a saturated machine would leave the archive a few percent of a core. `YieldBudget` therefore
stops yielding whenever yields have taken as long as the time between them.

## A machine with only 8 cores

On a noisier 8-core virtual machine with a later kernel, no design helps much; 20-23 windows for each row.

| Design | p50 | p99 | Median p99 of a window |
|---|---|---|---|
| No archive | 1.71 | 3.51 | 3.14 |
| Default policy | 1.90 | 4.89 | 4.06 |
| `SCHED_IDLE` | 1.91 | 5.16 | 4.52 |
| `SCHED_BATCH`, yields, and a sleep after one that lost the core | 1.93 | 4.53 | 3.87 |
| `SCHED_BATCH`, and the two threads never overlap | 1.94 | 4.44 | 4.05 |

That is why [the earlier trials](archive-pipeline.md#cpu-time-and-commit-latency) rejected yields. There the archive raises the load from 57% to 62%, and the time that
the commit path's threads wait behind each other doubles. Waits behind the archive are rare. We suspect that the kernel searches less for an idle core
as the load of the whole machine rises (`SIS_UTIL`). The machine does not permit a change of scheduler features, so that is untested.

The archive's threads use 0.8 cores there: 50% SHA-256, 32% kernel, 8% CRCs and 2% zstd samples. No single change would remove much of that.
