# The volume and its journal

## Problem

With a file and a sync for each log, logs take turns on the disk. A node of the platform load has 250 replicas, and its disk makes 2,000
flushes per second. All logs must share one flush, a small log must cost little space and memory, and no idle log may pin the space of a busy one.

## A leaner store instead of `LogStore`

The first plan was to put `LogStore`'s segments into extents. It was dropped before any code, for three reasons:

- `LogStore` finds the end of a log by scanning, and tells a torn flush from damage by looking for a later one. With 250 logs that means 250 scans
  at each start, and a rule for each log about what "the last flush" is.
- Its sizes assume a large log: at least 8 segments, two snapshot files and a reserve of megabytes.
- Much of it defends files against deletion and replacement. One file needs one such check.

Instead, **every flush has one journal entry**, also if all its batches go to extents. The entry lists each change of metadata and the checksum of
each other write. That costs one block and one write, 14 µs on the reference disk, and removes most of the recovery:

- A flush is atomic. Only the last one needs a check, and that check knows nothing about logs.
- The table knows where each log and each chunk ends. Damage is therefore a known range, and never looks like the end of a log.
- A flush and a recovery change the table through the same function, `VolumeTable::apply_record`.
- A truncation, a reseed and a deletion are records in the order of the batches, so no replay can cross them.
- Batches need no frames. A run has a header of 12 bytes, and the batches' own checksum chain does the rest.

The store shares `Batch`, the commands and `StorageState` with `LogStore`. Its "segments" are only a view of its chunks, 16 to 32 for a log of any size, so
the replica's rules for trims and snapshots work unchanged.

The price was that one damaged journal entry ended *all* logs of that node before it, because nothing showed which logs it concerned. Each entry now repeats the
records of its predecessor, without the batches, and lists the stores that had some. A list alone would not do: the lost records may have released extents that other stores use since.
With the records the table is exact, and a later write-back even restores the lost batches. It costs 8 bytes for each small batch. The model in `spec/` includes it, and a test damages random entries.

Two consecutive damaged entries still end all logs. They catch up from their primaries. If the other member of a log has tail damage at the same restart, that log waits for an operator.
A checkpoint each minute bounds the exposure.

## Extents alone against extents with the journal

`rwal-volume-load` runs the production volume on tmpfs, and charges the reference disk model in simulated time. Its latencies run from a commit's arrival to the end
of its flush on one node, and exclude CPU time. Commits have 780 bytes, rates follow Zipf, each log checkpoints every 2 s, and `node_budget` is 4 GB.
A run lasts 30 s and includes the growth of the file. `--min-direct-bytes 0` selects extents alone. Cells give the range of three seeds.

| Logs | Commits/s | Extents alone: worst log's p99, ms | With the journal | Writes/s, alone | With | Bytes written for each stored byte, alone | With |
|---|---|---|---|---|---|---|---|
| 1 | 250,000 | 1.42-1.43 | 1.42-1.43 | 3,500 | 3,500 | 1.05 | 1.05 |
| 16 | 250,000 | 2.09 | 2.05 | 19,500 | 6,900 | 1.18 | 1.52 |
| 250 | 87,500 | 3.82-3.83 | 1.56 | 42,200 | 4,200 | 2.64 | 2.07 |
| 250 | 87,500 + 250,000 on one | Overloaded | 2.36-2.41 | 36,700 | 4,400 | 1.32 | 1.29 |
| 1,000 | 250,000 | Overloaded | 4.16-4.18 | 54,100 | 8,800 | 1.43 | 1.91 |
| 2,500 | 87,500 + 250,000 on one | Overloaded | 2.93-2.97 | 49,400 | 7,200 | 1.08 | 1.32 |

The fourth row is a node of the hot log in the platform load, and the third is any other node. The bytes exclude prewriting, which adds 0.23 in the fourth row.
At that row's 340 MB/s, two evenly loaded flushes take 1.5 ms, so 2.4 ms is 1.6 times the limit. The rest comes from the write-backs and the growth, which make flushes uneven.

The overloaded cases are worse than a model without bounds predicts (18 ms for 1,000 logs). The small logs fill each flush with padded blocks, and the large ones get only their bounded share.
With a bound of 1.5 MiB, extents alone carried the fourth row at 6.7-6.8 ms.
The switch stays because the tests and the simulator use it to reach more direct writes. No user is better served by it.

## The bound of a flush

`--bulk-log` adds a log that writes all that its grant allows, beside the third row. One seed, 20 s:

| Bound | Worst p99 of the other logs, ms | Stored MB/s, all logs |
|---|---|---|
| 1 MiB | 3.4 | 488 |
| 2 MiB | 5.3 | 617 |
| 4 MiB | 9.6 | 700 |

A commit also needs a second disk, the network and the CPU, so the node first used 1 MiB. On real nodes that throttled the hot log of the platform load
([measurements](handler-cost.md#the-hot-log)). It now uses 2 MiB, or more if four times its flush latency at 1000 MB/s is more.
The earlier bound of 1.5 MiB was better for 1,000 logs on one node: 3.0 ms against 4.2. [Later changes](volume-flushes.md) limit each log's share of the bound.

Two attempts on the way failed. Lowering the bound alone let the journal fill, which gave 44 ms for 1,000 logs; the share of write-backs now grows as the journal fills.
Subtracting the file's growth from the whole bound left a hot log 165 MB/s beside 2,500 others, and 151 ms; large logs now always get half of it.

## Costs

The flush thread took 0.17-0.21 cores in the fourth row, on a busy machine. In a profile of that run, the kernel's copy into tmpfs was the largest part.
On a real node with 250 replicas and 40,000 commits/s, the thread had 15% of the process's CPU time, and the handler 56%.
At a restart with 250 replicas, the volume read for 0.34-0.45 s of disk time, and with 2,500 for 1.1 s.

## What each change gained

These runs had a bound of 1.5 MiB.

| Change | Case | Worst log's p99 before, ms | After |
|---|---|---|---|
| Count write-backs against their own share, and not against that of the small logs | Fourth row, 90 s | 13.8 | 2.44 |
| Trim released commits while the file would have to grow fast | Fourth row, 30 s | 2.73 | 2.44 |
| Give the unused part of an equal share to the larger logs | Extents alone, fourth row | 2,400 | 6.7 |

The first was a bug that no test showed. The share was a saturating counter, and each journaled batch added its size to it, so every 800 bytes allowed another write-back
of 64 KiB. The first guess, blocking checkpoints, was wrong: no flush took over 2 ms. The write-backs used up the flush, and small logs waited for several.
The last two changes were measured together, on cases in which the other should not matter.

## Subtle points

- **A released extent waits for two flushes.** A flush can write to an extent and release it, by a write-back and a trim. If the next flush reused it and was torn before
  its entry, the recovery would check the earlier flush, find it incomplete, and drop acknowledged batches of all logs. For the same reason a truncation never reuses the
  rest of an extent, a repair waits for one flush, and the parts of a checkpoint are not in the entry's checksums.
- **A checkpoint omits the batches that are only in the journal.** It becomes valid after their write-back. A replay may then meet a batch that does not continue its log, and
  skips it, because a later run holds it.
- **A start writes a checkpoint before anything else,** without journal entries. An entry that was rejected as torn can therefore never validate later. The same
  code runs when the journal is three quarters full, so a full journal cannot deadlock.
- **Growth needs no order.** The content of a new extent does not matter, so a plain write allocates it, and the next flush syncs it for free.

## Tests of the tests

Sixteen faults were seeded in the code, at least one for each rule. The tests found all but three at first. The test of an early release had too few logs, so their write-backs
ended before the table was written. The test of a deletion counted logs by `log_id`, which hid a store that came back.
The concurrent test never had a read overlap the reuse of its extent, so another now forces that. All three faults are found now.
The random commands did not find the immediate reuse of an extent.

`tests/cluster/test_shared_volume.py` cuts the power of three real nodes at once. It failed without the sync, and without the check of the last flush.

## Not tried

- Writing back only whole blocks, and keeping each log's last partial block in the journal, would remove all padding. It would put up to 4 KiB for each idle log into every checkpoint.
- The table is written whole. By calculation it has 48 bytes for each chunk: under 1 MB for 4 GB, and 13 MB for a full volume of 1 TB, whose encoding would
  delay a flush by several milliseconds. Such volumes need a table in pages.
