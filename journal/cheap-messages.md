# Fewer and cheaper messages for many logs

## Problem

At the platform load most batches hold one or two commits. Each caused about ten visits of a replica on three nodes, and as many frames. A visit costs several microseconds, mostly in cache misses.
Only five are on the commit path: the submission, the batch, two flushes and the acknowledgment. The others are the commit index for the standby, the relay, the spare's flush and its two acknowledgments.

## Options

| Option | Decision |
|---|---|
| A timer in each replica | Not the first step. The timer is itself a visit, and the timers of 250 replicas do not align their writes. |
| The multiplexer holds background frames, and writes all of them every 5 ms | Chosen. A spare gets all batches of a log in one round, so one visit, one flush and one message to each reader serve them. |
| A message that the next one replaces (`send_deferrable`) | Chosen for the commit index and for a spare's acknowledgments. A replaced message is never encoded. |

The interval is a rate limit, so an idle node sends at once. Frames of 64 KiB and more never wait, and a spare acknowledges at once after 128 KiB or when it has more space, so no catch-up slows down.
A held batch has no `send_time`. Otherwise its delay would count against the link.

## The cost of a frame

| Change | Reason |
|---|---|
| Nested tagged messages are encoded in place | Each nested message of a `StreamAck` used a temporary string. The bytes are the same. |
| Flat hash maps, and the fields of a light channel in one cache line | The lookups were 7% of a handler, with three cache misses each. |
| One read of the clock for each call of the handler | Each frame read it for the channel's rate. |

These were measured only together with changes to the replicas and the client: the platform load rose from 410,000-480,000/s to 573,000-581,000/s. What each gains by itself is not known.

`Message` still has 1,384 bytes, because `Response` holds a `NodeStatus`. A move touches only the active alternative, and a profile showed no cost worth an indirection in every user.

## The interval of the feeds

With 250 logs at 87,500 commits/s on 3 nodes and 8 shared cores, in runs of 6 s. The variants alternated, and the last four runs had a busier host.

| Interval, ms | Cores of the nodes | Cores of the client | p50, ms | p99, ms | p99 of the readers' lag, ms |
|---|---|---|---|---|---|
| 30 | 2.76, 2.82, 2.88 | 1.16, 1.21, 1.21 | 2.1, 2.4, 2.4 | 3.8, 4.8, 4.4 | 49 |
| 60 | 2.61, 2.53, 2.75 | 1.05, 1.02, 1.14 | 1.8, 1.6, 2.4 | 3.4, 3.0, 4.8 | 76 |
| 120 | 2.79, 2.74 | 1.16, 1.15 | 2.4, 2.1 | 5.6, 3.6 | 133 |

60 ms saves 5-10% of the nodes' CPU time, and 120 ms nothing more, so 250 active replicas now get about 60 ms. Its effect at full size was not measured.
With a killed node at 60,000 commits/s, the slowest commit took 55 and 81 ms with it, and 70 and 57 ms without.
