# The archive of many logs

## Problem

The archive was built for one log, and each replica ran its own copy of it. With 250 logs on three nodes at 87,500 commits/s, which is a quarter of the
platform load, a `file://` archive on tmpfs raised p99 from 12 to 528 ms (8 cores of a shared machine, 16 s, one run each).

A profile by half seconds showed the cause. All logs had started together, so all uploaded together every 5 s. Up to 32 threads on each node then read the
volume at once, each in I/Os of up to 4 MiB, and a flush waits for every I/O in front of it. The flush threads ran a fifth as often in those half seconds.

## Changes

They were made together, and were not measured one by one.

| Cost | Change |
|---|---|
| All uploads start together | Each replica has its own phase within the 5 s. |
| Concurrent, large reads of the volume | One read at a time for the node, in I/Os of 256 KiB, or 512 KiB for a log that is behind |
| A thread for each call to a `file://` store, for each upload's read-ahead, and for each download of a check | Each calling thread keeps its helper. Small uploads have no read-ahead. The checks share one pool. |
| Each upload listed the store's root, which has a directory for each log | Once a minute |
| Three checks of the store for each object, a search of dozens of requests every minute, and a read of the mark every 10 s, for each replica | A log that uploads without a fault checks once a minute, and reads its mark every few minutes. The node does the searches in turn. |
| 12 objects of 16 MiB in memory for each log after an outage | 256 MiB for the node |
| A third SHA-256 of each byte before recycling | That check verified only the CRCs of each chunk and batch. This was undone; see below. |
| An EVP context for each of two digests of a batch | The low-level SHA-256 functions |

The same case then had a p99 of 14 ms, against 8 ms without an archive. That was on a later commit, with `node_budget=4GB`. The archive's threads use 0.6 cores for 67 MB/s:
39% kernel (context switches and tmpfs), 20% SHA-256, 11% parsing, 9% zstd and 6% CRCs.

## Why both downloads stay

The first download proves that a second node can read what the log is about to record. The second shows that the object still exists when the last other copy
goes. Either alone would drop a promise.

For a while the second verified only CRCs, on the argument that a forger could equally replace the object a moment after the check. But the check ties an object to
the log only by the digest in its key and header. Other batches with valid CRCs under that header passed, although every reader rejects them, and the last intact
copy was then recycled instead of uploaded again. The check computes the digests again. By the profile above, that is about 7% of the archive's CPU time; it was not measured.

## Idle logs

An idle catalog log never checked its archive again. The manual promises a periodic check, and a lost object of live commits is only uploaded again if a check finds it, so
that broke a promise. A timer for each log would break the rule that an idle log costs nothing. The node now wakes one replica every 5 s for a full check. With 250 replicas,
each is checked every 21 minutes, on each of its three nodes. A cycle lasts at least 30 s. The first version used `archive_interval`, which is short in the simulator,
and seed 74 then never had all replicas idle.

## The whole platform load

The first run of `platform-archive` refused 3.9 million commits, with 480 s of steal time in 57 s. The archive takes 470 MB/s of new tmpfs pages, and a virtual machine's first access to a page counts as steal time,
so the run probably caused much of that itself. The case now touches the memory first.

On an otherwise idle 32-core machine, a run of 20 s then refused nothing, with a p50 of 5.6 ms, a p99 of 17 and no epoch change. A later run of 27 s refused nothing even with 341 s of steal time in 55 s.
In the first, the archive's threads took 3.5 cores: 1.1 for SHA-256, 1.1 in the kernel, and 0.3 each for CRCs, copies and parsing. These changes followed, and were not measured one by one:

| Cost | Change |
|---|---|
| The check before recycling decoded and hashed each byte again | The verifier of a catalog log is also its checker. It keeps a GMAC of each object that it has verified, under a random key that never leaves the process. The check still downloads every byte. Equal bytes need no decoding, and any others get the whole verification. |
| A log with 4 MiB to upload read in I/Os of 512 KiB, each in front of a flush | 128 KiB, unless the log is two objects behind |
| A replica with an archive had no [progress ticks](progress-ticks.md) | A progress tick runs only the archive's part, and becomes a control tick if its report changes. |
| Each step of an upload ran the control path, and sent two heartbeats | Only the last step does. |

Unlike CRCs, the GMAC keeps the promise: nobody can construct other bytes for it. It is the verifier's, not the uploader's, because only the verifier has decoded the stored bytes.
The initial log keeps its checker on the spare, where no commit waits, and still hashes three times.

Afterwards a run of 30 s, with 6 s of steal time in 48 s, refused nothing and changed no epoch. Its p50 was 3.6 ms, its p99 8.3 and the worst log's 9.6. The nodes took 19.6 cores, and the archive 2.8 of them.
The commit path had also become faster between the two runs. **The target of 6 ms is missed.** Without an archive, a run at about the same commit had a worst p99 of 9.6 ms too, so the commit path has to gain first.

**`SCHED_IDLE` for the archive's threads gained nothing.** `11da7728` lowered them while the jobs kept up and a probe thread got a core, and `10b9cecd` removed that. In the same run the policy alternated every 3 s.
The median p99 of a second was 7.4 ms with it, and 7.5 with `SCHED_BATCH` and yields. On six busy cores it had seemed to gain 1 ms, and a second run there showed no clear gain.

What remains is two SHA-256 passes, the copies into and out of tmpfs, and, by calculation, about 40 wake-ups for each object, because each call to a `file://` store runs on a helper thread.

## Space

With `node_budget=1GB`, the same load is refused with `log_full`, before and after these changes. An archived log holds about 5 s of commits that a checkpoint would have released,
which was 190 MB here, and that volume had no room for them beside the initial log's files.
