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

## The product

Three alternating series of 4 s at 980a360, on cores 0-7 of another 32-core Zen 3 machine; p99 in ms. The host withheld 3.6 CPU seconds during them.

| System | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| `minimal` | 1.59 | 1.62 | 1.74 |
| PostgreSQL | 3.75 | 3.52 | 3.67 |
| No archive | 2.74 | 4.75 | 2.69 |
| `file://` archive | 2.77 | 6.92 | 3.52 |

The required 0.6 of PostgreSQL's p99 is missed, also without an archive. The archive added 0.03 to 2.2 ms, so these runs do not confirm the
model's 0.1 ms. They have no scheduler trace. The nodes' CPU time rose from 11.1 to 13.9 s per million.

On all 32 cores, the 90 s tournament with incompressible records had a p99 of 2.93 ms without an archive and 2.79 ms with one.
With compressible records it ran only on the noisy 8-core machine: 11.9 ms without an archive, 10.6 ms with one, and nothing refused.

## A catch-up

At 365 MB/s the archive takes 2.1 cores and the modelled S3 store 2.6, so 8 cores are 93% busy and the primary's loop falls behind.
These are runs of `s3-catch-up --duration 24` on the 8-core machine, with the store on tmpfs. The first row and the last three alternated, apart from the first value.

| Design | p99, ms | Archive, MB/s |
|---|---|---|
| Default policy | 138, 47, 111, 159, 142, 28 | 333-416 |
| `SCHED_BATCH` | 97 | 361 |
| `SCHED_BATCH` and nice 10 | 28 | 336 |
| `SCHED_IDLE`, which has no guaranteed share | 15 | 274 |
| `SCHED_BATCH` and yields | 57 | 356 |
| Also `UploadPacer` | 88, 36, 70 | 265-271 |
| **Also yields while the local log is parsed: chosen** | 47, 37, 35 | 275-310 |
| Also a mutex, so that a verifier decodes one chunk at a time | 57, 39, 21 | 253-271 |

In one further pair, on a host so busy that p99 was 20-80 ms before the catch-up, the default had 612 ms and `UploadPacer` 263 ms.
With the store on other cores of the 32-core machine (`--store-cpus`), 980a360 had a p99 of 15.5 ms at 314 MB/s, and 28-44 ms in four single seconds.

The remaining peak is in the first two seconds. The likely cause is that objects are reported only in order, so a dozen verifications start at once.
The mutex halved that peak, but left little margin above 250 MB/s and would also limit a nearly full log. It was not landed. A limit on
concurrent verifications that follows their wait for a core has not been tried.

`UploadPacer` first stopped at a bound on unarchived bytes. A simulator test showed that the padding of small flushes then let the log get nearly full,
so it counts segments.

With the store on that machine's disk, `s3-faults` had 1,037 faults and refused nothing. The archive lagged by up to 10.4 s of the 20 s that the log holds, against
4.4 s in the first measurements, on another machine. We did not separate the pacer's part of that from the disk's, which limited a catch-up to 157-191 MB/s.
