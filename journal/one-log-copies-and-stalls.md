# Copies, staged flushes and stalls of one log

This follows [the limits of one log](one-log-limits.md). Unless stated, the runs had TLS and Clang builds, on otherwise idle 32-core virtual machines with Zen 3 cores.
Hosts differ by up to a half, so most comparisons switch between variants within one run, every 0.4-1 s. *Window p99* is then the median p99 of 50 ms windows. It ranks variants, and is lower than the p99 of a run.

## Where the time went

Mean stages in µs at `895760f5`, at 250,000/s or, for 1 MB, at 195/s.

| Stage | Two connections, 8 cores | 64 connections, 8 cores | The same in 0.4 | Commits of 1 MB | Limit for small commits |
|---|---|---|---|---|---|
| Submission | 112 | 838 | 697 | 1,103 | 0 |
| To the primary, and sequencing | 206 | 916 | 760 | 2,298 | 40 |
| To the standby | 194 | 813 | 469 | 2,526 | 40 |
| Waiting for a flush | 277 | 231 | 252 | 402 | 250 |
| Flush | 580 | 618 | 624 | 2,302 | 500 |
| Acknowledgment | 111 | 445 | 245 | 266 | 20 |
| Confirmation | 170 | 1,030 | 834 | 375 | 20 |
| p50 and p99 of the run, ms | 1.61, 2.95 | 4.79, 8.46 | 3.77, 6.62 | 8.65, 17.2 | |

A small message costs 5.7 µs in `send`, 0.9 µs in `recv` and 0.3 µs in epoll, with warm caches and no wake-up. io_uring with 32 sends in one call was no cheaper (5.8 against 5.4 µs on Zen 5): the cost is the TCP stack's.
In the product a message takes about 10 µs at the sender and 4 µs at the receiver.

## The copies of TLS records

`memmove` took 10-17% of a core on each thread that received 195 MB/s, as much as AES-GCM, but only 2% on Zen 5. glibc 2.36 copies more than 2 KiB with `REP MOVSB`.
On Zen 3 that ran at 3 GB/s instead of 65 if the destination's page offset was 3 to 27 bytes above the source's. tcmalloc aligns large buffers to pages, and libssl starts a record 8 bytes into its own.

| Variant | Window p99, reference disks | The same on 8 cores, flush-only | Members' cores there | Saturation, million/s |
|---|---|---|---|---|
| glibc's `memcpy` | 2.23 | 2.20 | 2.11 | 1.80 |
| Parts of 2 KiB, which glibc copies with vectors (kept) | 2.08 | 2.02 | 2.00 | 1.97 |
| The same, and prefetching the next part | 2.31 | | | 1.98 |

The programs define `memcpy` and `memmove`, which libssl then uses too. Offsets in rwal's own buffers would leave the copies between frames and libssl to chance. A tunable needs the environment.
The shared library defines neither: with glibc's allocator the slow offsets are rare.

## Staged flushes

On saturated reference disks a flush of 8.3 MB took 11.2 ms: the device waited for the first copy, and each of three parts paid the flush delay.
A recovery recognizes a later flush only by its first frame header. The rest of the next flush can therefore be written during the running sync, and still at most one flush looks torn. The format and the recovery are unchanged.
A flush takes at most 3 MiB that are not staged, so the first one of a segment does not idle the device for long.

Saturation rose from 951,000-988,000/s to 1,088,000/s, or 85% of the bandwidth, together with the change above. A larger admission window would have [given the same](throughput-limits.md#saturation-reference) at twice the latency.
The first version crashed at the thread limit: `std::async` had moved a future out of its task before it fell back to deferring it.

## 64 connections

0.5 moved the stream to a socket loop together with the writers. Batches and acknowledgments then waited behind rounds of 25 sends, while the handler was idle for two thirds of the time. That was the regression in the first table.
The stream now leaves only above 330 MB/s, during bursts, or if the handler stays full without the writers.

| Variant, on 8 cores | p50 | Window p99 | Kept |
|---|---|---|---|
| Before | 3.20 | 5.34 | |
| The new `memcpy` | 2.88 | 5.01 | Yes |
| And the stream on the handler | 2.86 | 4.72 | Yes |
| And half the coalescing interval | 2.67 | 4.85 | No |
| The new `memcpy`, and all sockets on the handler | 3.42 | 5.11 | No |
| A second host, with the kept changes | 2.70 | 4.65 | |
| And the primary's loops poll for 100 µs | 2.41 | 4.16 | No: 0.55 more cores |
| Seven pinned threads, and `SCHED_IDLE` for the spare, the relay and the reader | 2.23 | 3.56 | No: a process does not know the others' cores |

A wrong guess was that the handler would take the writers back as before. With the stream it fills its idle time with small rounds, so one stall left even two connections offloaded. Its limit for the return is now higher while the sockets are few.

## Two connections on 8 cores

| Variant | p50 | Window p99 | Members' cores | Kept |
|---|---|---|---|---|
| First host, the new `memcpy` | 1.41 | 2.02 | 2.00 | |
| The standby wakes for each message | 1.49 | 2.13 | 1.96 | No |
| It does not poll for its flush | 1.47 | 2.05 | 1.91 | No |
| Coalescing for 150 µs | 1.47 | 2.05 | 1.93 | No |
| Coalescing for 250 µs, and the standby wakes for each message | 1.68 | 2.28 | 1.84 | No |
| Second host | 1.51 | 2.28 | 2.11 | |
| Writes that fit one packet | 1.51 | 2.28 | 2.12 | Yes |
| And background loops yield between reads and writes | 1.49 | 2.09 | 2.10 | Yes; on Zen 5, 1.95 against 1.98 |
| Pinned threads | 1.50 | 2.13 | 2.13 | No |
| The members and the client poll for 100 µs | 1.31 | 1.91 | 2.52 | No; `poll_duration` offers it |

A write of 64 KiB of plaintext exceeded the largest packet by its record headers, and became two segments.

## Commits of 1 MB

The stages of the first table add up to the CPU time of all steps: a receiver that the sender had woken often started only after the whole frame. Offloading does not shorten one frame, and only added hand-offs.

| Variant, with the new `memcpy` | p50, ms | Cores of the primary |
|---|---|---|
| Offloaded | 6.62 | 0.55 |
| On the handlers | 5.95 | 0.53 |
| Offloaded, and polling | 5.37 | 7.55 |
| On the handlers, and polling (kept) | 4.46 | 1.06 |
| The same on a second host | 4.69 | 1.06 |
| And writes that fit one packet (kept) | 4.55 | 1.06 |

## Thousands of writers

With 10,000 connections about four of five commits are frames of their own, so the limit is about 400,000 messages per second, or 5.6 cores. The primary and the client use 6.5 and 10, with polling by the generator and handshakes.
Longer coalescing merges only the few busiest connections. The handler is 83% busy.

One run had two periods with a p99 of 1.4-1.6 s, and 57,011 refusals. Its logs were not kept. A reproduction on 8 Zen 5 cores had 10,000 writers at 330,000/s, and paused the standby for 28 ms:

| Variant | p99, ms | Refused | Epoch changes |
|---|---|---|---|
| Before | 2,634 | 20,762 | One, for a slow link |
| `ArrivalBuffer`, and a window that covers the recent rate | 57 | 0 | 0 |

Once one run waited in the `IntakeQueue`, all later ones had to pass it, with a copy and four ordered containers each. The handler then never caught up, its long rounds shrank the admission window, and its heartbeats looked like a slow link.
From 1,024 writers on, runs first wait in a FIFO for up to 100 ms. The two changes were measured only together. Their cost is that a light client among so many writers waits longer under overload; that was not measured.

Connecting to the standby at 800 per second took 6.4 cores, and raised p50 from 2.6 to 7 ms for 8 s. `SCHED_IDLE` for the handshake threads gained about 1.5 ms. A client now starts 400 per second in all, and p50 is 3.2 ms meanwhile.

## Results

Single runs through `scripts/bench`, on three hosts. The last change, to the handler's limit for the return of many sockets, followed all of them.

| Case | Result | Target | Build, and remarks |
|---|---|---|---|
| Tournament with an archive, 24 of its 90 s | p99 2.15 ms | 2.4 | After `dc878f41` |
| Saturation on reference disks, 3 s | 85% | 80% | The new `memcpy` and staging |
| Saturation, flush-only | 1.97 million/s | 1.1 times PostgreSQL | The same. PostgreSQL did not run; it had 1.67-1.83 in earlier series. |
| Catch-up | 773 MB/s, or 633 with the node's start | 700 | Before the `ArrivalBuffer` |
| Two connections on 8 cores, 8 s | p99 2.11 ms; 8.5 CPU s per million | 0.6 times PostgreSQL; 6.5 | After `dc878f41`. **Both missed**, if PostgreSQL has its earlier 3.2-3.3 ms. |
| 64 connections on 8 cores, 6 s | p50 2.90, p99 5.74 ms; 0.4 had 3.13 and 5.54 | 3.3 | Before the `ArrivalBuffer`. **Missed.** |
| The same, 8 s on another host | p50 3.00, p99 6.82 ms | 3.3 | After `dc878f41`; 0.4 did not run. Moves of the sockets back and forth were suspected, but not traced. |
| Commits of 1 MB | p50 4.55 ms; 5.11 as the first run on another host | 4 | **Missed** |
| 10,000 connections, before the `ArrivalBuffer` | p50 2.2-3.7 ms and a median p99 of 6.6 ms in windows of 100 ms, apart from the two collapses | 10 ms, no refusal | **Missed** |
| 10,000 connections with a kill, 40 s | p50 15 ms, 441,894 refused and 3,205 unknown | No refusal | After `dc878f41`. **Missed**, but the host withheld 205 CPU s, so the run shows only that this load has little headroom. |

The last run was overloaded in its first five seconds and after the kill, when the clients had had 27 s to connect to the standby. No other epoch change occurred.

## What stands in the way

| Row | Obstacle |
|---|---|
| CPU on 8 cores, 6.5 s per million | That is 1.62 cores. Four passes of OpenSSL 3.0's AES-GCM take 0.37, socket calls 0.38, copies, libssl and checksums 0.33, and the two flush threads with the disk model 0.28. That leaves 0.26 for the rest, which takes 0.6. Polling for p99 adds 0.4. |
| 64 connections, 3.3 ms | Over 100,000 messages per second bring all processes to 6.3 of the 8 cores, and each thread waits for a core for 10-19% of the time. Even pinning with `SCHED_IDLE` missed the target. |
| Commits of 1 MB, 4 ms | The disk and its copy take 1.9 ms, generating and encoding 0.3, and each hop about 1 ms on the one thread that encrypts and sends. Shipping while the commit still arrives would save a hop, but a batch's header needs the verified commit. Fragments on four sockets would save as much by estimate, with about twelve polling threads. |
| Saturation, twice PostgreSQL | All processes use 25 of the 32 virtual CPUs, the benchmark 8.6 of them. Without polling the rate was the same. A flush thread's copy would be the next limit, near 2 GB/s. |
| Steal time | A heavy stream needs all its sockets' threads in turn, so any paused virtual CPU stops it. Nothing was changed for that. |
| The writer table | Each snapshot still encodes it on the handler. With 10,000 writers, about one window of 100 ms in each second has a p99 of 10-20 ms, probably for that reason. |
| [load-4](bugs/overload/load-4.md) | Unchanged. The turns of [known-41](bugs/overload/known-41.md) would defeat `connections_per_thread`, whose purpose is to have several TCP flows. |
