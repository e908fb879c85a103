# Preparing a flush during the previous sync

## Problem

Under the platform load, a flush took 1.4-1.7 ms on the hot log's nodes, and a batch waited as long again for its start. That was the largest part of the worst log's p99.

A flush period is `T = F / (1 - u)`. `F` is the fixed time of a flush, and `u` the share of the time that grows with its bytes. A commit waits at most `2 T`.

| Node | Written MB/s | `u` of the device | Limit of `T`, ms | Measured `T`, ms |
|---|---|---|---|---|
| Of the hot log | 330 | 0.37, with 10 µs for each further write | 0.79 | 1.5-1.8 |
| Any other | 130 | 0.16 | 0.59 | 0.8-1.0 |

The flush thread planned, checksummed, copied, synced and applied in sequence, so its CPU time added to both `F` and `u`. On a hot node each microsecond of it cost a commit about four.

## Options

| Design | Verdict |
|---|---|
| Less CPU time | The profile is flat: 13% each for the copy into tmpfs and the checksums, and no other function above 4%. |
| Two whole flushes in flight | Not built. A recovery would verify two flushes, and damage to either would pass as a torn tail. It would save only the 30 µs of the entry's write and the report. |
| A second thread that prepares | Not built. It needs three wake-ups for each flush, on a machine whose cores are the bottleneck. |
| **One thread and an asynchronous sync. Only the journal entry waits for the previous sync.** | Chosen. The format and the recovery are unchanged. |

The table includes a flush as soon as that is written, and the service withholds its report until the sync has ended. So the planner needs no second state. Three rules follow:

- Runs and snapshots go to blocks that no recovery reads without their entry. The entry, a repair, the table and the superblocks wait for the previous sync.
- An extent that the syncing flush frees is *unconfirmed*: a recovery still verifies it if that flush is torn. A flush that must take one writes nothing early.
- Reads omit the batches of the syncing flush. A store opens, closes or is deleted only while nothing syncs.

`spec/volume.pml` has the first two as seeded bugs 14 and 15. The simulator runs the blocking form. `tests/unit/volume` loses power at each operation of the overlapping one.

## When to prepare

A preparation at the start of the sync would make a commit wait for three periods. `VolumeOverlapTimer` predicts the sync's end from its size, by a running regression, and starts one mean preparation earlier.
A sync that ended during the preparation counts as having ended in its middle. With the time of the observation, a late start would make the next one later still.

On a real disk the asynchronous sync goes through io_uring's worker thread. On this machine's ext4, with much steal time, that raised a sync of 128 KiB from 65-87 µs to 350-380 µs. So a sync is asynchronous only if
blocking ones take 1.5 times the preparation, and every 1,024th blocks to show that they still do. On tmpfs the sync is a no-op that runs inline, so the reference disk omits that hand-off.

## Results

One run each on an otherwise idle 32-core machine, with the changes of the next section in both. *Wait* runs from a random instant to the end of the first flush that is planned after it.
The first platform run had 13 s of steal time in 22 s, and the second 1 s, so part of that gain is the host's. All volumes still grew, at the cost that is described below.

| Load | Node | Flushes/s | With overlap | Wait, p50 / p99, ms | With overlap |
|---|---|---|---|---|---|
| Platform | The three of the hot log | 560-670 | 890-1,030 | 2.2-2.6 / 5.0-8.5 | 1.6-1.9 / 3.8-4.7 |
| Platform | A median one | 1,200 | 1,350 | 1.2 / 3.1 | 1.1 / 2.1 |
| 32 logs, no steal time | One of three | 830 | 1,100 | 1.7 / 6.3 | 1.5 / 3.5 |

On a hot node, the time between two syncs fell from 470-570 µs to 30 µs. The preparation takes 160-215 µs, and ends about 60 µs before the sync.

## Flushes of equal size

Write-backs and the batches of spares had separate shares, and a checkpoint's write-backs ran as fast as theirs allowed. One `DeferralBudget` now covers them and the table. It follows the mean rate of the journal and
an eighth of the spares' backlog, less what the urgent batches exceed their mean by. These are the worst log's p99 in ms from `rwal-volume-load --feed-interval 30ms`, which has no CPU time:

| Design | 250 logs | With the hot log | 32 logs |
|---|---|---|---|
| Two periods | 1.19 | 1.59 | 1.54 |
| Before | 1.43 | 1.92 | 1.81 |
| One budget | 1.37 | 1.91 | 1.60 |
| **Also write-backs from 64 KiB instead of 128** | 1.31 | 1.77 | 1.58 |
| The same with a quarter of the spares' backlog | 1.37 | 1.86 | 1.60 |
| The same without the urgent batches' deviation | 1.32 | 1.77 | 1.59 |
| From 32 KiB, with 15-20% more writes | 1.26 | 1.69 | 1.59 |

The deviation gains nothing with Poisson arrivals. It replaces the rule that a burst suspends write-backs. The bytes written for each stored byte stayed at 1.23 with the hot log, and at 1.40 with 32 logs.
No lower threshold for direct writes was tried: a write costs the device as much as 10 KiB, so a batch below about 11 KiB is faster in the journal.

A simulator test then found an older fault. A stall that hit a flush without commands was never reported, so the node looked responsive right after it. The next flush with a command now reports that duration.

## What growth costs

The disk model charged nothing for `fallocate`. These are medians of 300 direct writes of 128 KiB, each with an `fdatasync`, on ext4 without a journal; three runs.

| Space | Write, µs | Sync, µs | Device writes |
|---|---|---|---|
| Prewritten | 112-121 | 65-87 | 2.1 |
| From `fallocate` | 145-186 | 147-178 | 3.0 |
| Appended | 188-201 | 175-180 | 3.0 |
| Prewritten, after a `fallocate` elsewhere in the file | 138-163 | 170-189 | 3.0 |

The sync doubles, so the model now charges a second `flush_delay` after an allocation and for each first write to its range. It still omits that for appended space, which a busy volume does not use.
That raised the p99 of short runs with 32 logs to 5.5 ms. Four changes followed, and were measured together:

- The allocator takes an unwritten extent only for lack of a prewritten one. A large log used to run on into them.
- An idle volume prewrites a quarter of its budget, up to 1 GiB. 32 logs at 250,000/s need about that until their first trims.
- The benchmarks wait for this prewriting, as they do for that of the initial log. Their load used to start in the middle of it.
- A fast step has up to 16 MiB instead of 2. Beside 20 MB/s of commits, a slow step runs every 3.2 s instead of every 0.2 s.

A volume whose logs retain everything still pays in every flush while it grows. Zeros in place of `fallocate` would cost their bytes and the same metadata.

On tmpfs, the growing thread now touches each 128 KiB before it allocates the next, so that a flush gets the inode's lock in between. That was a guess, and was not measured alone. In a scheduler trace on 8 busy cores,
the flush thread hardly ever waited for that lock: 3.5% of its wake-ups waited over 0.4 ms behind other threads. A lower nice value for it showed no gain.

## Beside an import

A lasting backlog had 384 KiB of each flush, and each pause refilled its bucket, so over 1% of the flushes had 1.5 MiB. It now has 256 KiB, or 250 MB/s if that is more. A store that has emptied its bucket gets at most 1.5 shares
for the next 2,048 flushes. These are single runs of `volume-bulk --duration 8` on an otherwise idle 32-core machine. The commit path changed between them too.

| Import | Other logs' worst p99, ms | After | Wait on one node, p99, ms | After | Import's MB/s | After |
|---|---|---|---|---|---|---|
| Checkpoints | 9.9 | 8.3 | 7.2 | 3.0 | 352 | 293 |
| Retains everything | 13.1 | 9.2 | 10.0 | 4.9 | 288 | 267 |

**The target of 8 ms is missed in both.** The slowest second is the import's first, in which it spends its burst of 32 MiB in flushes of 2 MiB. The hot log needs that burst after a failover.
The second row also pays for growth in every flush.

## Where the time goes now

In the last of those series, the platform load ran for 30 s with an archive, and 32 logs for 6 s. Cells are means in µs, with the 99th percentile after a slash.

| Part of a flush | Hot log's nodes | A median node | 32 logs |
|---|---|---|---|
| Preparation, during the previous sync | 137-179 / 490-560 | 37 / 200 | 132 / 390 |
| From its end to that of the sync | 43-52 | 28 | 33 |
| Report of the previous flush, and the entry's write | 21-24 | 74 | 17 |
| The device's fixed time and bytes | 800-890 | 567 | 750 |
| Further writes, reads in front of it, and the wake-up | 119-164 / 590-690 | 71 / 340 | 111 / 380 |
| Wait of a commit, p50 / p99 | 1,580-1,820 / 2,920-3,920 | 1,060 / 1,850 | 1,490 / 2,190 |
| Two periods at the limit | 1,590 | 1,190 | 1,540 |

The p99 is 1.4-2.5 times the limit. With 32 logs the worst log's p99 was 4.4 ms, against a target of 4: single seconds had 3.4-4.8 ms, and the first had 6.4. Their writes for each stored byte were 1.34-1.39.
The flush threads of the platform load still take 2.4 cores, now for about 15,000 flushes per second. A recovery that parsed the last flush's runs would make the checksum of each write unnecessary, and save an estimated 0.15 cores.
