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
refused, and the peak was 354 MiB, but p99 was 55 ms. Neither that rate nor that latency is explained yet.
