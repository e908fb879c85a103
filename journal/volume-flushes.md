# Keeping the volume's flushes short

## Problem

Under the platform load a flush took 1.06 ms on average and up to 4 ms at p99, against a limit of 0.55-0.9 ms. The flush threads took 3.1 cores, and growth 1.1.
On a machine with untouched memory, growth took 3-4 cores and 4.3% of the commits were refused ([measurements](handler-cost.md)).

Three kinds of figures follow. *Quarter* is 3 nodes with 250 logs at 87,500 commits/s, on 8 cores of a busy machine, whose speed varied by 30% between runs.
*Model* is `rwal-volume-load` for 10 s: the real volume against the reference disk in simulated time, without CPU time. The last section has the runs on 32 idle cores.

## Growth

The file grew by writing zeros whenever less than 512 MiB was free, at up to 512 KiB for each flush. That had three faults.

- **It grew for released commits.** Logs trimmed only when the headroom was nearly gone. A quarter node wrote 100 MB/s of zeros beside 70 MB/s of commits.
- **Its rate depended on the flush period.** One client that spread 250,000/s evenly over 100 new logs, without checkpoints, needs 200 MB/s. Zeros, journal and write-back
  made a flush last 3 ms, so growth was limited to 175 MB/s, and logs waited for extents. That explains its p99 of 1.4-3.7 s; this is inferred from those rates and from the fix.
- **tmpfs holds the inode's lock during a write,** also while a virtual machine faults in untouched pages. The next flush waited for that.

| Now | Reason |
|---|---|
| An idle volume prewrites 512 MiB, or up to 1 GiB with 256 replicas | The hot log and its neighbours need 580 MB until their first checkpoints. |
| Beside commits, logs trim released commits first, the largest first. The file grows by 1.3 MB/s | A trim costs one snapshot. A quiet cluster still keeps its history. |
| With less than 3/8 of the headroom left, it grows by `fallocate`, without zeros | A step in every flush already makes each sync write the file system's metadata, so zeros would save nothing. |
| On tmpfs, the growing thread then touches the pages through a mapping | A page fault takes no inode lock. |

| Case | Before | Trimming and the larger headroom | Also without zeros |
|---|---|---|---|
| Quarter: cores for growth | 0.46 | 0.19, all of it the initial headroom | 0.02 |
| 100 even logs: mean flush, ms | 2.96 | 3.05 | 1.84 |
| 100 even logs: p99, ms | 2,672 | 24 | 29 |
| A bulk log: mean flush on its members, ms | | 2.2 | 1.4, also with a smaller share |

On ext4, with 80,000 retained commits/s and other work on the disk, two runs with zeros had a p99 of 6.1 and 8.1 ms, and two without had 29.9 and 4.7. That shows no difference.
The disk's writes for each stored byte fell from 2.5 to 1.8.

## What one flush holds

| Change | Case | Before | After |
|---|---|---|---|
| After a pause every log has enough for a direct write, which included its write-back. Now it uses the journal, and a burst suspends write-backs | Model, 100 even logs, a pause of 10 ms each second: p99, ms | 10.3 | 6.0 |
| | The slowest commit, ms | 29.2 | 18.0 |
| | The same with the hot log: the slowest commit, ms | 19.1 | 16.2 |
| Direct writes from 8 KiB instead of 16 | Model, 32 logs: writes for each stored byte | 1.67 | 1.54 |
| | With the hot log | 1.30 | 1.28 |

Two more rules were not measured alone:

- **A lasting backlog gets 384 KiB of a flush** while other logs commit, and a burst gets 2 MiB until it is 32 MiB ahead. Each store has a token bucket. A fixed bound of 1 MiB had throttled the hot log after
  each delay, and 2 MiB had let a bulk import slow every flush. In the model, with 512 KiB, the other logs' p99 beside an import is 2.7 ms; it was 5.3.
  The first allowance for a burst, 8 MiB, was less than the hot log's backlog after a failover.
- **A spare's batches are spread over flushes,** a quarter of their backlog and at most 512 KiB at a time. They arrive in bursts of 5-30 ms, and no commit waits for them. A batch that starts an epoch ends that.

With 100 even logs, the slowest commit still takes 13 ms in the model. The likely cause is that equal logs save their snapshots together, and each needs its write-back first.

## CPU time

The flush thread waits for memory: its data comes from another core, and nothing stays in the shared cache for a millisecond.

| Change | Quarter: cores of three flush threads | Flushes/s |
|---|---|---|
| Before | 0.92 | 420 |
| No map lookup, allocation or reference count for a small batch; compact completions; less growth | 0.77 | 1,010 |
| Plain loads instead of prefetch instructions | 0.75 to 0.73: nothing | 1,120 to 1,050 |
| References to the journaled batches instead of a copy, while the machine was quieter | 0.55, 0.56 to 0.47, 0.51 | 1,380 to 1,460 |

A completion used to carry the whole `StorageState` with its list of segments. Now it has only the new end, while the grant, the chunks and roughly the size are unchanged.
For that, the reported grant omits the rest of the store's last extent, so appends do not change it.

References were first rejected, because they might pin receive buffers. They do not: each frame has its own allocation and one log.

Of what remains, 45% is the kernel: the copy into tmpfs, its page lookups, and the sleep of the disk model. Overlapping the next flush's preparation with the sync would save
about 0.1 ms, and would end the rule that a flush starts after the previous one is durable. It was [built later](volume-overlap.md).

## The table

It is still written whole, but in parts of 64 KiB, or faster if the journal would otherwise grow by a quarter meanwhile. Only its encoding delays a flush, once for each checkpoint:

| Retained bytes | Table | Encoding, ms | With untouched memory |
|---|---|---|---|
| 1 GB | 0.26 MB | 0.04 | 0.17 |
| 16 GB to 256 GB | 3.9 MB | 1.0 | 3.3 |
| 1 TB | 15 MB | 2.8 | 13 |

At 70 MB/s of small batches a checkpoint starts every 0.7 s. That reaches p99 only near 1 TB, where the table needs pages.

## Memory of a catch-up

A stream's window is at most the follower's grant, and the grants beyond 1 MiB add up to about 256 MiB. That bounds a node's unflushed batches.
A source read two ranges of 4 MiB ahead for each log. When a node returned to 250 logs with 2 GB of backlog, one source grew to 979 MiB. With a read-ahead that follows the window, it had 533 MiB.

## On an otherwise idle 32-core machine

Single runs, with shares of 512 KiB for a member and 640 KiB for spares, and a burst of 8 MiB. The present values followed from these runs, and were not measured there.
The platform load ran first, for 15 s, on untouched memory, while the host withheld 56 s of CPU time.

| Case | Result |
|---|---|
| `platform` | Nothing refused. The worst log's p99 was 42 ms. The flush threads took 2.2 cores, and growth 0.4. |
| Its mean flush | 0.79-0.91 ms on the fastest and the median node, and 1.4-1.7 ms on the hot log's nodes |
| Its writes for each stored byte, on those three | 1.33, 1.40 and 1.41, with the growth during the set-up |
| `platform-32`, 6 s | The worst log's p99 was 4.9 ms, and the mean flush 1.05 ms. |
| `volume-held-logs`, in which an import saturates one log | All held logs were readable, and nothing was refused. The import had 327 MB/s, and the worst other log a p99 of 9.0 ms. |
| `volume-restart` | 1.0 s idle, and 1.1 s under load |
| `volume-drain` | 235 MB/s beyond the logs' growth. The worst log's p99 was 24 ms, and the target's mean flush 1.56 ms. |
| `volume-initial-log` | With 40,000/s on the initial log, its p99 was 6.1 ms, and that of the worst other log 9.0 ms. |

## What stands in the way

The hot nodes' flushes take twice the model's 0.8 ms. The difference is the checksum and the real write, which precede the device's time, and a longer flush then has more bytes.
A second thread could write the write-backs and the hot log's batches during the previous sync, because those blocks hold nothing acknowledged. It would add a wake-up for each flush.

In the drain, no flush of the target took over 4 ms. On the drained node, 6% of the completions waited that long for the handler, so its tail is probably not the disk's.
