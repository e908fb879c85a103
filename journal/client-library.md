# Client library

## Problem

The client must carry 3 million commits/s, hold 10,000 writers, follow a failover within milliseconds, and run unchanged
in the simulator.

## Decisions

The alternatives were rejected by reasoning. They were not built.

| Decision | Alternative | Why |
|---|---|---|
| One topology connection per node and network thread. Writers connect only to a primary that answers on it. | Each writer probes the nodes. | A silent primary is left when any node reports a new epoch, and 10,000 writers do not retry against a dead one. |
| One flat queue of commits that point into shared blocks. Adjacent commits form a frame without a copy. | A queue of frames. | Timeouts, partial confirmations and resends all split frames. |
| A block is as large as the writer's buffered bytes, from 4 to 120 KiB. | Fixed 256 KiB blocks. | 10,000 idle writers would hold 2.5 GB. |
| One coalescing timer per network thread. Only a commit that finds the thread idle wakes it. | A timer per writer. | Wake-ups do not grow with the number of writers. |
| Expiry searches from the head, and stops early by using the largest deadline inversion. | A heap of deadlines. | Equal timeouts cost two comparisons per commit. |
| A writer may hold 8 times the free buffer space. | Equal fixed shares. | It needs no count of active writers, and a lone writer gets 8/9 of the buffer. |
| An unknown outcome ends the generation. | Continue with a frozen `released_sequence`. | The log would keep every later run of that generation. |
| Python uses ctypes and a completion queue. | Python callbacks. | The network thread would wait for the interpreter lock. |

## Measurements

Commits have 5 records of 150 bytes. The server was a temporary stub on loopback that verifies checksums and confirms at
once, so the figures describe the client and not a cluster. The 8-core machine was shared, with a load average of about
4. The C and C++ runs use a 16 MiB buffer, and each run lasts 1 to 6 s.

| Case | Commits/s in each run | Client CPU per commit |
|---|---|---|
| C++, 1 writer, 1 submitting and 1 network thread | 3.44 million | 0.55 µs |
| C++, 6 writers, 3 and 3 threads | 3.21, 3.79, 3.46 million | 0.9-1.1 µs |
| C, the same, alternating with C++ | 3.08, 3.43, 3.61 million | 1.1-1.2 µs |
| C++, 10,000 writers in rotation, 2 and 2 threads | 100,000 and 80,000 | 19 and 25 µs |
| One C++ reader | 1.60 and 1.51 million | 0.8 µs |
| Python, `commit_all` | 208,000 | |
| Python, asyncio | 242,000 | |

The medians of C and C++ differ by 1%, which is less than the spread between runs.

With 10,000 equally busy writers there is little to coalesce, and the kernel takes 75% of the client's CPU time. The
reader spends 56% in the kernel and 20% on CRC32C. Receiving and verifying share one thread, so moving the verification
to the application's thread is the next thing to try. The stub's single sending thread may also limit that figure.

## The C API on a cluster

One writer, a million commits of five 150-byte records, reference profile, nine alternating runs on a busy machine
(load 10 to 21 on 8 cores):

| | Median commits/s | Range | Median client CPU per commit | Instructions for 300,000 commits |
|---|---|---|---|---|
| C++ | 536,000 | 379,000 to 619,000 | 659 ns | 483 million |
| C | 525,000 | 429,000 to 608,000 | 672 ns | 540 million |

The 190 extra instructions per commit convert the record array and the outcome. Sizing the array once and inlining
everything removed only 20 of them, so that change was dropped. Casting `rwal_record` to `std::string_view` would remove
more, but depends on the layout of one standard library.

`benchmarks/performance clients` repeats this comparison, and measures Python, `rwal append` and `rwal read`.

## Other inputs

Client CPU per commit in µs, on the reference profile and a busy machine (load 13 to 15 on 8 cores). The `read` columns
are three alternating runs, and the others one run. The commands' figures include starting the process.

| Commit | `append` | `read`, escaping with fmt | `read`, with a table | Python writer | Python reader |
|---|---|---|---|---|---|
| 5 x 150 bytes of text | 12 | 4.9-5.4 | 4.1-4.4 | 9.2 | 11 |
| 5 x 150 bytes of JSON | 8.3 | 8.3-9.2 | 4.8-6.4 | 8.3 | 9.6 |
| 5 x 150 random bytes (base64) | 7.6 | 4.7-4.8 | 4.4-5.3 | 9.2 | 8.3 |
| 5 x 150 zero bytes | 26 | 142-151 | 14-21 | 9.7 | 12 |
| 1 byte | 2.8 | 0.8 | 0.8-0.9 | 6.7 | 4.4 |
| 100 kB of text | 319 | 370-405 | 299-352 | 197 | 96 |
| 100 kB of random bytes | 784 | 370-456 | 374-399 | 216 | 112 |
| 1,000 x 20 bytes | 104 | 212-218 | 184-204 | 149 | 817 |

Records of small binary integers are valid UTF-8, and `read` made one fmt call for each of their bytes. The Python reader
still spends 0.8 µs per record in ctypes. With one commit at a time, Python made 564 commits/s and `append` 534.

## `append` behind a backlog

With disks of 5 MB/s and `rwal bench --rate 20000` on 64 connections, a further writer waits up to 3 s for a confirmation.
`append` treated half a timeout without one as an outage and submitted its whole input, which then expired.

| Variant | Unconfirmed lines of 1,000, three alternating runs |
|---|---|
| The limit is suspended after half a timeout without a confirmation | 736, 893, 882 |
| Only if a line then also fails | 14, 22, 139 |
| The same, with a minimum window of 16 KiB instead of 64 KiB | 5, 798, 28 |

The 798 followed a suspension after a confirmation gap of 2.1 s, so the threshold is now 7/8 of the timeout. The minimum
window stays at 64 KiB. A real outage refuses 10,000 lines in 6.1 s instead of 4.6 s.

With that threshold, 152, 27 and 106 lines were unconfirmed, against 916, 565 and 489 with the first variant. The latency
of the remaining ones jumps from under 1 s to 3 s. The probable cause, not measured, is that the intake queue serves the
64 other connections in whole frames.
