# The commit path with libssl

With libssl the p99 was 0.77 of PostgreSQL's. All figures are p99 in ms at 250,000/s: engine shape, TLS, flush-only, 8 cores, runs of 4 s.

Virtual machines of one kind differ more than the designs do. On a *fast* one OpenSSL 3.0 encrypts 5.8 GB/s, and the starting point had a
p99 of 1.42-1.48. On a *slow* one it encrypts 2.0-3.7 GB/s, all processes together use five cores, and the p99 was 2.06-3.28.
`minimal` had 1.3 and 1.5-1.8, and the pipeline model 1.27 and 1.6.

## Options

Each row was compared with the row's base in one alternating series. Values are medians of 3-5 runs. On slow machines equal runs differ by 0.5 ms or more, so those differences prove little.

| Change | Fast: base, changed | Slow: base, changed | Kept |
|---|---|---|---|
| `SCHED_BATCH` for background threads | 1.46, 1.39 | No gain | Yes |
| `SCHED_IDLE` instead | 1.39, 1.38 | 2.31, 2.36 | No |
| The client does not poll | 1.39, 1.43 | 2.98, 2.31 | Yes; the client's CPU falls from 4.4 to 2.5 on the fast machine |
| No flush predictor | 1.43, 1.50 | 2.31, 2.39 | No; the predictor still pays |
| The flush thread sends the acknowledgment (no predictor) | 1.52, 1.55 | 2.31, 2.51 | No |
| A snapshot does not split a flush | p99.9 1.9, 1.7 | | Yes |
| Acknowledgments before payload | 1.46, 1.43 | 2.16, 2.23 | Yes; the median fell by 0.06 on the slow machine |
| Also rounds of 48 KiB and frames of 32 KiB | 1.43, 1.44 | 2.23, 2.13 | Yes, with 64 KiB |
| Rounds of 24 KiB and frames of 16 KiB | 1.46, 1.58 | | No |
| One message to the spare for each flush | 1.50, 1.49 | | No; the spare's CPU rises from 1.5 to 2.1 |
| Writers on a socket loop | 1.50, 1.53 | | No; CPU rises from 5.0 to 6.4 |
| The same, and an idle loop's round runs on the sender's thread (bb4f25e) | 1.52, 1.56 | 2.31, 2.44 | No |
| Also a loop for the stream | 1.49, 1.48 | 2.31, 2.90 | No |
| Waiting in `ppoll`, which drops the hint of a synchronous wake-up | 1.52, 1.50 | 2.90, 3.06 | No |
| Time slices of 100 µs, or polling without `sched_yield` | No gain | No gain | No |
| OpenSSL 3.6, on a processor where it is no faster | | 2.31, 2.21 | Not a choice of ours |
| The caller sends each burst (`send_commits`) | | 1.87, 1.70; and 2.95, 3.29 on a noisier one | Yes; the CPU of the client's own thread falls from 3.5 to 1.7, but at least part of that moves to the caller |

With acknowledgments first and small rounds, the slowest 1% spent 0.09 instead of 0.40 ms from the standby to the primary, and 0.11 instead of 0.30
from there to the client.

The load generator now submits in bursts of one coalescing interval, and calls `send_commits` after each. The peers' generator works the same
way. An engine that does not make that call gets the figures of the rows above it. The example wallet does not make it yet.

## What remains

On slow machines the primary's loop is 76-90% busy: 28% kernel, 21% libcrypto, 15% rwal and 6% libc, with no large function. Its cost is elastic,
so coalescing for 130 µs instead of 75 changed nothing.

A scheduler trace shows what sets the tail. Each thread of the commit path waits for over 150 µs during 0.4-3% of the time, mostly behind another
such thread, while three or four cores are idle. Each further thread makes that more frequent. We guessed that synchronous wake-ups caused
it. Removing the hint spread the collisions over more pairs, but did not reduce the p99. Two untested explanations remain: the kernel limits its
search for an idle core under load, and it skips virtual cores that the host has descheduled.

Not tried: fewer hash lookups and passes for each run of commits, which is most of rwal's 15%, and the caller's send without an explicit call.

## Capacity of the handler

| Case, slow machine | Handler serves the writers | Socket loops serve them |
|---|---|---|
| 64 connections, 250,000/s | 180, 495, 583 | 4.9, 5.4, 5.7 |
| 2 connections, 500,000/s | 80, 1124, 1510 | 4.5, 6.2, 9.6 |

The handler therefore served only the first 4 connections, instead of 64, until the assignment followed the load (below). These runs had fixed rounds of 64 KiB; the budget now grows while a backlog persists.

## A second round, on a quiet Zen 3 machine

Runs of 3 s; medians of 3 or 4 alternating runs. The primary's loop was 90-94% busy. In thousandths of a core, under the profiler: libcrypto 285, kernel 275,
`memmove` 149, rwal 152, CRC 34, libssl 34. Listing the episodes of slow commits, instead of their mean stages, showed three causes of stalls of 2-4 ms:

- The sampler of `scripts/bench` ran for about 5 ms in each 250 ms, on the measured cores. The peers have no such sampler.
- The standby's poll for a due flush called `sched_yield`. Another thread then kept the core until the next tick, which is 4 ms.
- The client's loop started late. `send_commits` could take its mutex again while the woken loop waited for it.

| Change | p99: base, changed | p99.9: base, changed | Kept |
|---|---|---|---|
| The sampler has `SCHED_IDLE` (separate series) | 2.34, 2.11 | 3.67, 3.72 | Yes; it changes the measurement, not the product |
| No yield in the poll for a due flush | 2.11, 2.02 | 3.72, 2.46 | Yes. The first round had missed this gain in the noise. |
| The caller leaves the mutex to a woken loop | 2.29, 2.17 | 3.07, 2.75 | Yes |
| No poll for a due flush | 2.17, 2.31 | 2.75, 2.75 | Only on 2 cores or fewer, where single runs gave 8.5 and 4.7 |
| The shortest time slice for the client's loop | 2.17, 2.21 | 2.75, 2.69 | No |
| `SCHED_IDLE` for background threads | 2.17, 2.21 | 2.75, 2.75 | No |
| Prefetching the memory of a new batch | 2.11, 2.33 | 3.72, 3.69 | No |
| Writers on a socket loop | 2.11, 2.51 | 3.72, 3.28 | Only while the handler is saturated |
| A loop for the stream | 2.11, 2.74 | 3.72, 3.34 | No |
| Both loops | 2.11, 3.29 | 3.72, 3.77 | No |
| Coalescing for 120 µs | 2.08, 2.09 | 2.52, 2.49 | No |
| Coalescing for 170 µs | 2.08, 2.28 | 2.52, 2.70 | No |
| Each of the six threads of the commit path pinned to its own core, from outside | 2.17, 1.88 | 2.75, 2.39 | No: it needs coordination between four processes. Its best run had 1.68. |
| Those threads on six cores, and all others on two | 2.47, 3.26 | | No |

A commit that just misses a flush takes about 1.67 ms with the mean stages of a pinned run: submission 130 µs, three hops and sequencing 350, the acknowledgment and
confirmation 100, and two flushes 1,090. Half of PostgreSQL's p99 is 1.65-1.75 ms, so on this processor the target leaves no room for any variation.

## Assigning connections by load

With the handler limited to 4 connections, the fleet at 40,000/s cost the members 3.3 of 32 cores, because it woke seven socket loops. The handler again serves 64,
and gives them up while its backlog persists. Its busy time is no signal, because it is already 90% at 250,000/s.

| Case, defaults | Before | After |
|---|---|---|
| p99 at 500,000/s | 170 ms | 3.8 ms once; 4.9-5.4 in the final series |
| Fleet at 40,000/s: cores of the members | 3.3 | 1.8 |
| Fleet at 250,000/s: p99 | 5.1-5.5 ms | 4.6-5.2 ms |

A caller that sent for 64 connections spent 0.6 ms on each burst, so `send_commits` now does nothing above 4.
