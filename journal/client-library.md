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
