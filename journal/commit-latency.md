# Commit latency

**Problem.** The first version had a p99 of 7.6-8.7 ms at 250,000/s on 64 connections, against 3.6 ms for PostgreSQL. At
40,000/s the primary used 55 µs of CPU per commit. The peers' generator sends about 12,000 messages a second; 64 writers with
their own connections send over 100,000 in each direction.

Flush-only, 32 cores, single runs of 3-4 s on hosts that differed (`minimal` 1.6-1.9 ms). The p99 is per second, after the first.

| Step | p50 | p99 | Kept |
|---|---|---|---|
| 8 network threads that share the node's mutex | 3.1-3.4 | 7.6-8.7 overall | no |
| 2 threads, spinning mutexes, reads paced at 100 µs | 2.08 | 3.6-4.6 | the mutexes |
| Own epoll set, 4 threads, 6 client threads | 1.85 | 4.0-4.3 | epoll |
| The same with polling | 1.68 | 3.9-4.0 | |
| One handler thread behind 3 socket threads, no polling | 1.46 | 2.1-2.2 | yes |
| The same with 200 µs of polling | 1.22 | 1.58-1.61 | yes |
| 6 socket threads | 1.33 | 3.5-6.0 | no |
| Polling that stops after two contended yields | 1.33 | 2.1-2.5 | after 32 instead |

- The choice in node-structure.md was wrong. A shared mutex saves a wake-up but moves the node's memory between cores, and more
  threads made it slower. The losing design is the tag `baseline`.
- Polling costs CPU: 13.6 against 9.0 CPU seconds per million on 8 connections. `poll_duration` stays as a setting.
- Pacing reads at 200 µs cut the primary's CPU from 5.0 to 4.4 and raised p50 from 1.37 to 1.66 ms.
- Without a prefaulted heap, the first 500 ms had a p99 of 2.2-3.3 ms and 28,000 page faults.
- Reno instead of BBR went in with adaptive coalescing, so neither gain is isolated: p50 at 1 million/s fell from 28 to 3.3 ms.
- Gathered writes, and large flushes in two concurrent parts, with a 20 ms window, raised reference saturation from 777,000 to
  1,055,000/s.
- Reads of 128 KiB got one turn per flush, 160 MB/s, so catch-up never finished. With 512 KiB a wiped spare takes 3.3 s.

## A trace of each stage

Timestamps in all processes gave these times in µs, as the median / the mean of the commits near p99. Single runs of 4 s.

| Stage | 250,000/s | 1,000,000/s | 250,000/s with TLS | With TLS and one owner per connection |
|---|---|---|---|---|
| Coalescing | 30 / 41 | 187 / 299 | 86 / 201 | 30 / 38 |
| To the primary | 26 / 58 | 88 / 162 | 62 / 139 | 40 / 89 |
| Until sequenced | 28 / 117 | 197 / 1378 | 153 / 661 | 8 / 45 |
| To the standby | 27 / 66 | 309 / 1144 | 144 / 656 | 43 / 120 |
| Wait for its disk | 255 / 461 | 311 / 310 | 279 / 267 | 257 / 546 |
| Its flush | 546 / 604 | 676 / 799 | 552 / 638 | 556 / 680 |
| Acknowledgment | 58 / 107 | 257 / 1540 | 172 / 628 | 67 / 147 |
| Confirmation | 58 / 85 | 137 / 203 | 106 / 171 | 97 / 134 |

The three stages on the handler's thread grew together; [network-threads.md](network-threads.md) has the fix.

**The scheduler.** `schedstat` showed flush threads runnable but waiting for 3% of the time, and the spare's sender for 10%, with
half of the cores idle. Pinning every thread gave a p99 of 1.40-1.46 ms against 1.52-1.66, and 1.62 ms without polling. Pinning is
no safe default. A short time slice for the flush thread gave 2.72, 1.51 and 1.52 ms against 3.44, 2.33 and 1.70, and was kept.

**The tournament.** Its p99 was 2.13 ms. Scrubbing once a second, together with a later start of adaptive coalescing, gave 2.00 ms
on another host, and 1.89 ms in a run with a failover.

**Idle CPU** rose from 1.0 to 1.1-1.4%. A node wakes about 200 times a second: the handler has 45% of the time, scrubbing 18%, the tick
17%, the spare's acknowledgments 12% and probe flushes 8%. Heartbeats passed from the tick's thread to the handler's. With the tick
on the handler's thread and [less scrubbing](prewriting.md), it is 0.7-0.8% with data in the log. Omitting unchanged acknowledgments saved about 0.1% more,
but the primary needs them to detect a half-open stream.

## A light writer under overload

On disks with half of the required bandwidth, the fair share among 64 Zipf writers is about 1.1% of the load, so a writer with 1% has little margin.

| Change, cumulative | Its p99, ms | Share of the cap |
|---|---|---|
| Start-time fair queueing (deficit round robin: 1,082) | 721 | 90-92% |
| A burst of 1 MiB that a refusal does not renew; less scrubbing | 77 | 91% |
| Light writers may exceed the window | 247 | 93% |
| Drain time counts from the previous commit progress | 738 | 92% |
| A refused writer pays for its last frame | 384 | 92% |
| The window follows only the last batch of a flush | 42 | 90% |
| Coalescing for up to 2 ms, which saves entry headers | 43 | 92% |

The middle rows were guesses without a trace. A trace then showed the window oscillating between 281 KiB and 16 MiB: it shrank too far, and
then took its queueing time for the disk's base latency.
