# The archive as a pipeline

## Problem

In 0.2 one job uploaded up to eight objects, three at a time, and wrote their index entries in order. Another verified one object
after another, with three round trips each. At 200 ms per request that is under 44 MB/s, and a tournament writes 195 MB/s.
The primary saw progress only when both jobs had ended, and replaced the uploader after 15 s, which discarded its work.

## Limits

| Resource | Calculation | Limit |
|---|---|---|
| Memory of the uploader | An object of 16 MiB takes 200 ms plus 210 ms at 80 MB/s; 12 are in flight | 490 MB/s |
| Serial index writes | One object in 200 ms | 84 MB/s |
| Verification | Three requests plus 210 ms; 24 are in flight | 495 MB/s |
| SHA-256 | 780 MB for a million commits, on two nodes, at 1.6 GB/s | 1.0 CPU s per million |

The MD5 and the second SHA-256 that 0.2 computed for S3 cost 1.1 and 0.5 CPU s per million, by `openssl speed`.

## Where the pipeline runs

| Option | Verdict |
|---|---|
| More threads inside one upload job | Not built. The node sees no progress, and the simulator runs other code than production. |
| One job for each step of each object, ordered by the node | Chosen. The simulator reorders and fails the steps. |

## The index

| Option | Verdict |
|---|---|
| Objects of 128 MiB with serial index writes | Not built. The header precedes the chunks and has their digests, so an object is either in memory or read twice. |
| One index entry for a group of objects | Not built. Expiry, pruning, audits and copies list one entry for each object. |
| Concurrent entries, each after all earlier data objects | Chosen. A link has the lsn, so a reader finds an object without an entry by its data key. |

Release 0.2 would report such an object as lost, so a log of format 2 keeps serial index writes.

## Progress

Heartbeats carry a counter that grows when a step ends, or when a transfer passes the most bytes that any attempt of that step has
moved. Counting all bytes was rejected: a PUT that always fails after its last byte would count as progress forever. So would an
uploader with the wrong store, so transfers do not count after a rejection. The primary replaces the node that the archive waits for;
0.2 always blamed the uploader.

A window that shrinks when uploads take long was rejected too. It cannot tell a full link from slow connections, and with slow
connections it would keep a store that is fast enough from catching up.

## Failures

The first version checked the marker only when it read the previous header from the store. With that header in memory, it wrote
objects to an empty mount point, which a cluster test found. A `file://` store now has its marker checked before each write.
On S3 that check would hold each object in memory 200 ms longer, and a bucket cannot be unmounted.

## First measurements

One run of `benchmarks/run archive-cost s3-catch-up --tls --connections 2 --writers 64` on an 8-core virtual machine that also ran the
test store. It had no noise control, and the p99 without an archive suggests noise. The changes were not measured one by one.

| Archive | p50, ms | p99, ms | CPU s per million, all nodes | Peak resident, MiB |
|---|---|---|---|---|
| None | 2.0 | 7.1 | 11.2 | 314 |
| `file://` | 2.4 | 9.8 | 14.4 | 316 |
| S3 | 5.0 | 16.9 | 14.7 | 316 |

After an outage of 10 s at 250,000 commits/s on reference disks, the archive ran at 235 MB/s, half of the calculated limit. Nothing was
refused, and the peak was 354 MiB, but p99 was 55 ms. The next sections explain both.

All figures below are from 8-core virtual machines with noisy hosts, at 250,000 commits/s with `--tls --writers 64 --connections 2`.
The nodes, the load and the test store share those cores.

## The rate of a catch-up

A log of each job's duration showed one bottleneck. Reading and hashing an object took 55 ms, against 16 ms from the cache, and that
step is serial. On a spare, the size of a read grew only until the archive gained on the log, which is the rule for a member.

| Design | `s3-catch-up`, MB/s | p99, ms |
|---|---|---|
| Before | 322, 287 | 12.5, 14.3 |
| `ReadAhead` alone | 325, 322 | 20.6, 18.4 |
| Larger reads on a spare alone | 300, 306 | 19.5, 17.7 |
| Both: chosen | 378, 390, 369, 387 | 62, 73, 67, 29 |

The step then takes 40 ms, so the goal of 400 MB/s is missed. The modelled disk accounts for about 25 ms of that. Peak resident memory
was 432 MiB. The faster catch-up costs latency while it lasts, probably because it saturates the cores that the test store also uses.

## CPU time and commit latency

[Later measurements](archive-latency.md) on a larger machine reversed the verdict on yields.

Three alternating series of `archive-cost`, with a nice value of 5 for the archive's threads:

| Archive | p99, ms | CPU s per million, all nodes |
|---|---|---|
| None | 3.06, 2.52, 4.49 | 10.7, 10.5, 10.5 |
| `file://` | 4.03, 2.93, 3.15 | 12.9, 12.6, 12.7 |
| S3 with TLS | 6.06, 5.87, 4.98 | 13.3, 13.2, 13.0 |

In a profile of the `file://` case, the two SHA-256 passes take 1.3 CPU s per million, the writes to tmpfs about 0.5, and CRCs 0.2.
That leaves no way to the goal of 2 on this processor.

With `--breakdown` and the default nice value, p99 was typically 1.3 to 1.6 times that without an archive, and the commit path's threads
waited two to three times as long for a core. The target of 1.15 is missed. We guessed that they waited behind the archive's threads.
A trace of the scheduler refuted that: they wait behind each other, as the busy cores rise from 4.6 to 5.1 of 8. Two unrelated
processes that hash for the same CPU time have the same effect. So the remedy is less CPU time in total, such as that of polling.

| Design for the archive's threads | Total wait of the commit path for a core, s in 6 s |
|---|---|
| No archive | 0.5-1.2 |
| Default | 1.4-2.6 |
| Nice 19 and `SCHED_BATCH` | 1.4-2.2 |
| `sched_yield` each 100 us | 1.8-2.0 |
| A sleep of 100 us after each 100 us, in a noisier series; 1 CPU s per million more | 2.7-3.3, against 1.9-2.7 |
| All on one core | 1.9-2.5 |
| `SCHED_IDLE`, only as a diagnosis | 1.8-2.3 |

A nice value helps only on a saturated machine. With 10 and `SCHED_BATCH`, the p99 of `s3-catch-up` fell from 67 and 29 ms to 30 and 22,
and to 10 and 12 if the test store had it too. But with 5, and 10 for the store, `s3-faults` lagged by up to 16.5 s of the 20 s that the
log holds, against 4.4 s earlier. The host was also noisier, and we did not separate the causes. A full log is worse than a slow catch-up's
latency, so "Give archive threads a quarter of a contended core" is removed by the next commit.

## Other cases

| Case | Result |
|---|---|
| `s3-faults`, before `ReadAhead` | 1,044 faults; nothing refused; restore and verify succeed; 461 MiB |
| `deployed-tournament` | Nothing refused; p99 of 32 ms before `ReadAhead`, and 35 ms with it and the nice value |
| SeaweedFS on another machine, 40 s | Nothing refused; verified; the lag grew to 11 s. A download alone reached 220 MB/s on that link. |

## Open

`rwal verify` finds one object after another, with at least two round trips each, so the benchmarks remove the store's latency for it.
The check of aged objects is serial in the same way, and at the peak rate it cannot reach each object before its segment is recycled.
