# Trade-offs of the commit path

25c58bd has the prototypes, and f761a6d removes them. Each figure is one 4 s run on 32 cores at 250,000/s, as p50 / p99 in ms.
p99 varied by 0.5 ms between equal runs, so p50 is the better guide. [Two standbys](two-standbys.md) and
[threads](network-threads.md) have their own entries.

| Design | Flush-only | Real disk | Real disk, no spare | Saturation, million/s |
|---|---|---|---|---|
| `pwritev2`, one free-running flush, one stream (kept) | 1.19 / 1.68, 1.23 / 2.21 | 0.85 / 1.61, 0.96 / 1.71 | 0.68 / 1.40 | 2.20 |
| io_uring, blocking | 1.34 / 2.44 | 1.01 / 3.46 | | |
| io_uring, polled | | 0.83 / 1.75 | 0.61 / 0.96 | |
| Two flushes in flight | 1.60 / 2.67 | 1.07 / 2.29 | 0.91 / 1.93 | 2.19 |
| The same, started 490 µs apart | 1.35 / 3.28 | | | |
| Four flushes in flight | | | 1.02 / 1.87 | |
| Aligned flushes | 1.58 / 2.90 | 1.24 / 2.18 | | |
| Two replication streams | 1.23 / 1.93 | | | 2.25 |

- Polled io_uring saves a wake-up, and costs 0.7 cores on each node. This one run showed no gain in p99 with three nodes on one device.
  [Repeated runs](real-disk.md) did, and it is now the default.
- On a serial device a second flush closes its group early and then waits. It would also need a new rule for torn tails.
- Aligned flushes ship a whole flush at once. They cut the standby's CPU from 4.6 to 3.1 s per million.
- One stream is not the limit on loopback. It was not compared on a network that limits each stream.
- A spare that flushes only every 1, 2, 5 or 20 ms gave 1.89, 2.23, 2.21 and 3.18 ms on the shared real disk, against 2.11.
  Removing the spare gave 1.08 against 1.59 and 1.40 against 1.61-1.71 with 2 GB logs, but 1.65 and 2.97 against 1.45-1.47 with
  4 GB logs. Its p50 was lower every time. So the shared device explains part of the median, and the tail remains unexplained.

## Coalescing and polling against CPU

8 connections. Valkey used 3.7 CPU seconds per million in the same series, at a p99 of 7.5 ms.

| Polling | Client coalescing | Pause between the primary's rounds | Primary + standby | p99 |
|---|---|---|---|---|
| yes (default) | 75 µs | none | 5.4 + 4.5 | 1.67 |
| no | 75 µs | none | 5.1 + 2.1 | 1.92 |
| no | 500 µs | none | 3.5 + 1.6 | 2.39 |
| no | 500 µs | 300 µs | 2.9 + 1.4 | 2.69 |
| no | 75 µs | 700 µs | 2.4 + 1.2 | 3.23 |
| no | 1 ms | 700 µs | 2.1 + 1.1 | 3.83 |
| no | 2 ms | none | 2.4 + 1.2 | 4.00 |

Messages and wake-ups set the cost. Every variant that reaches Valkey's CPU doubles p99, so the default keeps the latency.
The last row needs only existing settings.

A profile without polling, on a busy machine, gave these CPU seconds per million: the primary's handler 3.0, the standby's 1.6, the sender
to the spare 1.0, and each flush thread 0.75, which includes the disk model's busy wait. System calls were 68% of the primary's handler, `sendmsg` alone
42%; copies in user space and checksums were 11%. So flushing and the third copy, which Valkey does not make, take 2.5 of Valkey's 3.1-3.8 before any client is served.

On 64 connections, coalescing for 20 and 100 µs gave 1.48 and 1.51 ms. With fewer threads, 120 µs gave 1.55-1.66 ms for 17 instead
of 21 CPU seconds per million on the primary, and 200 µs gave 1.68-1.85 ms for 13.
