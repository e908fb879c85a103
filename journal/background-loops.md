# Pacing the background loops

## Problem

Under the platform load the background loops take 3.3 cores ([paced-rounds.md](paced-rounds.md)), and a flush on the hot log's nodes lasts twice the disk model's time ([volume-flushes.md](volume-flushes.md)).

All figures below are from 3 nodes with TLS on 8 cores of a busy machine, with Clang unity builds. **Nothing here was measured at full size.** *Quarter* is 250 logs at 87,500 commits/s.
*Hot* is 100 logs at 30,000/s beside one at 200,000/s. Whole runs differed by a third, so the variants were switched within one run, in random order every 90 ms, for 2-3 s each in total.
Differences below about 4% are noise.

A node feeds its spares and readers 67 times per second, but its background loop woke 1,250 times. Each feed, acknowledgment and request of each socket arrived by itself.

## Variants

Cores of the three nodes' background loops:

| Variant, by itself | Quarter | Hot | Kept |
|---|---|---|---|
| Before | 0.561 | 0.678 | |
| At most one round in 1 ms | 0.520 | 0.621 | |
| At most one round in 3 ms | 0.424 | 0.521 | Yes |
| Encrypted writes of 256 KiB instead of 64 | 0.541 | 0.634 | No. On top of the pause it gained 2% and nothing. |
| Reads of 256 KiB instead of 64 | 0.558 | 0.668 | No |
| Preloading the parts of a write before the encryption | 0.555 | 0.653 | No |
| Prefetching the reference counts of written frames | 0.572 | 0.664 | No |

An earlier pause in these loops had given nothing. This one also covers the handler's output, which no longer wakes the loop. The guess that `memmove` waits for misses that could overlap was not confirmed.

`BackgroundPacer` has the rule. A second run gave 0.377 to 0.275 cores (quarter) and 0.726 to 0.581 (hot), with a quarter and a third of the wake-ups. That is 3-4% of the nodes' CPU time.
There is no pause in two cases:

- **With a backlog**, because a sender that waits for 256 KiB of output space would get only 85 MB/s. That sender's case was added after the runs with switched variants. Whole runs with it still have 1,000-2,000 wake-ups per second instead of 2,500-4,500.
- **For 100 ms after output to a dedicated socket.** The initial log measures its links by the delay of its streams. The bulk sockets of such a connection do not count.

| Effect | Without the pause | With it |
|---|---|---|
| Hot, switched every 2 s for 44 s: the median second's p50 and p99, ms | 3.4, 11.6 | 3.3, 11.6 |
| Hot, three whole runs: p99, ms | 16, 33, 25 | 73, 15, 275 |
| Quarter, three whole runs: p99, ms | 2.9, 12.5, 51 | 5.4, 10.0, 9.2 |
| Hot: p50 of the readers' lag, ms | 5.1-7.4 | 10.7-12.8 |
| Quarter: the same | 13-21 | 20-21 |
| The hot log's standby is killed, at 150,000/s: the slowest commit, ms | 70, 141, 56 | 77, 91, 51 |

**Commit latency shows no gain here, and readers lag about 5 ms more.** The slow whole runs with the pause led to the run of 44 s, which also recorded the host's steal time.
Each of its seconds with a p99 above 50 ms had over a core of steal, four with the pause and four without. The reason to keep the pause is that the full load waits for cores.

## The flush thread

It took 0.14 ms of CPU time for a flush in the hot case. A third is the write to tmpfs, of which the page lookups take more than the copy. The checksum takes 8%.
Large batches have no staging copy on tmpfs.

| Variant | Cores of three flush threads, quarter | Hot |
|---|---|---|
| No checksum of the writes at all, as a bound for computing it on the socket loops | 0.662 to 0.641 | 0.511 to 0.510 |
| Preloading the stores again after the sync | 0.483 to 0.480 | 0.533 to 0.535 |
| Prefetching the reference counts of written-back batches | 0.483 to 0.497 | 0.533 to 0.542 |

None was kept. Without the checksum, the copy probably takes the same cache misses.

Only writing during the previous sync could shorten the flush much, and it was not built. Such a write belongs to a flush whose predecessor is not yet durable. After a power loss,
a recovery could use its flush number again, and its run header would then validate. That needs a change to the model in `spec/`, and to the simulator's torn flushes, first.
