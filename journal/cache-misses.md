# The cache misses of the commit path

## Problem

With 250 replicas on a node, rwal's own code took 53% of each saturated handler, and no function had over 2.8%. See [the platform load](handler-cost.md).
An earlier attempt had prefetched the hot members of a replica, and gained nothing.

## What a miss costs

Samples by source line showed that nearly every hot line was the first use of some object. A microbenchmark then flushed 100 lines of each of 250 objects, and followed a chain of
pointers through them. The machine is an AMD EPYC of family 26, under load from other work.

| Before the chain | Time for 100 lines |
|---|---|
| Nothing | 11-19 µs |
| `__builtin_prefetch` of each line | 0.8-4.0 µs |
| A plain load of each line | 0.7-1.1 µs |

A miss takes 160 ns, and lines that had been unused for 8 ms were in no cache. A batch had about 300 such misses, one after the other.
Prefetch instructions gave erratic results, probably because the processor discards part of a burst. That and the missing heap objects may explain the earlier failure.

## Options

| Option | Decision |
|---|---|
| Rewrite the commit path around a few adjacent lines | No. It would duplicate the commit rule, or move the state of 20 classes into one. |
| A stored list of each replica's hot addresses | No. Plain loads need valid addresses, and a list becomes stale. |
| Each class loads its own hot members, breadth first over eight events (`Preloader`) | Chosen. It has no side effects, so a mistake costs only time. |
| Per-log or per-thread arenas for the bytes of batches | Not built. One retained batch would pin a whole block. The estimate is 2-6% of a handler. |

## What each change gained

`scripts/bench --tls --nodes 3 --racks 3 --logs 250 --set node_budget=2GB --rate 87500 --clients 1`, on 8 cores of a busy machine, with `perf` on the three handlers for 4 s.
Each value is one run. The same TLS work took up to 40% longer in one run than in another, so only large differences count. Other changes, such as paced rounds, landed in between.

| Change | Effect |
|---|---|
| `Preloader`, `IdMap`, `CompactQueue`; no map lookup by node name, and no comparison of clocks, for each batch | Together with smaller flushes, p50 fell from 12.5 to 2.6 ms. The samples in rwal stayed equal, because the handlers used the gain for more and smaller batches. |
| `holds_any_of` with `std::get_if` | 24,000 instructions less for each batch in callgrind, and 2.6% of a handler. With Clang and libstdc++ 12, `std::holds_alternative` loops over the 40 alternatives. |
| A flush or an acknowledgment that allows no commit ends its visit at once | The samples in rwal, divided by those in libcrypto, fell from 10.2 to 8.0. |
| Space reports and trims only after a change; a fixed layout for `StreamAck` on channels | That ratio fell to 7.7. The tagged acknowledgment took 5,100 instructions at its two ends. |
| Each event loads and polls only what it needs | That ratio fell to 6.4, which is 22 µs in rwal for a batch on three nodes. A third of that is channels, sockets and codecs. |
| Control ticks of eight replicas in one round | 1.3% of a handler, comparing nodes with and without it in the same two runs. |

## What failed

- **Preloading a whole replica before its control tick** changed nothing: 7.1% against 7.3% of a handler for the matching symbols. Running eight ticks together did help, so those misses are probably of code.
- **Prefetching the allocator's next free block** saved about 1% of a handler. It reads tcmalloc's link from uninitialized memory, so it was not kept.
- **A heap in huge pages** lowered the cost of allocating, copying and evicting batches by 0-30% in two pairs of runs. That part is 15% of a handler.
- **The first guess was that overlapping makes a line free.** It still costs about 12 ns, so the number of lines matters too. Reading the code gave about 530 for a batch before the fifth change above.

## A second attempt

`67a90654` removed about 90 of an estimated 450 lines for each batch. The options that the commit path reads, the time, the flags and the tick schedule are adjacent. A stream has the acknowledged index in its first line,
and a cursor only while it reads the store. Messages of a stream bypass the routers, and an append no longer compares the names of members.

**Its gain could not be shown.** Preloading was 13.5% of a handler before and 12.2% and 13.9% in two later profiles, whose other parts had changed too. The estimate is 3% of a handler.

A microbenchmark then compared ways to load 64 cold lines for each event, on family 26. The event itself takes 500 ns. Each value is the best of three.

| Before the event | Lines in pairs, ns | Adjacent lines, ns |
|---|---|---|
| Nothing | 2,820 | 1,440 |
| Plain loads for eight events, as `Preloader` does | 1,130 | 1,180 |
| Prefetches for eight events | 1,220 | 1,050 |
| Prefetches for the next event | 1,030 | 800 |
| The same, in four parts during the event | 820 | 780 |

One core thus loads a line in about 10 ns, however it asks. Only prefetches that are spread through the code would hide more, and a round has too few events for that. These ideas were estimated from the profile, and not built.

| Idea | Estimated gain, % of a handler | Reason |
|---|---|---|
| One acknowledgment for each peer and flush | 2 | It saves frames, but both replicas are still visited. |
| Commit indexes of all logs in one message | Under 1 | They are already deferred: 2,000 of a node's 55,000 messages per second. |
| No visit for the primary's own flush | 1 | The disk monitor needs each completion at once. |
| A standby applies its batches only when it feeds the spare | 0.5 | The batches are colder by then. |
| One batch for each log and flush | 0 | With Zipf rates that gives 170,000 batches per second, and there were 175,000. |
