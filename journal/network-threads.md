# Threads of a node

## Problem

The p99 roofline is two flushes, 1.0 ms. A thread wake-up costs tens of microseconds, and a design with one
core thread puts four of them on each node's part of a commit: socket to core, core to socket, flush to core,
core to socket.

## The first design

There is no core thread. The thread that has an event takes one mutex, runs `Node`, releases the mutex and
writes the messages that it produced. Reading, checksums, TLS and writing all happen outside the mutex.

| Decision | Reason |
|---|---|
| A thread reads all its ready sockets before it calls `Node` once. | One batch and one write to the standby serve the whole group, and groups grow with the load. |
| Peers are written first, then up to 8 clients. Owner threads write to the other clients and the spare. | Every commit waits for a batch or an acknowledgment. The value 8 is an estimate. |
| A connection has one active writer, which also sends what others queue meanwhile. | No thread waits for another's write to the replication connection. |
| A connection moves to a peer thread after `PeerHello`. | Clients and peers share a port, but busy clients must not delay heartbeats. |
| Asio supplies readiness, connects and timers; reads and writes are direct system calls. | An `async_read` needs a buffer per connection. Waiting for readiness needs one per thread. |
| TLS transforms bytes in memory, instead of `asio::ssl::stream`. | That stream belongs to one thread and makes a system call per record. Here the flush thread encrypts and sends its own acknowledgment. |
| A node exits without joining its threads. | They may be blocked on a stalled disk or an upload, and recovery must handle a crash anyway. |

The core-thread design and `asio::ssl::stream` were rejected on paper, and were not built.

## Measurements

These ran on an 8-core virtual machine that was also compiling (load average 8 to 13), with the flush-only
profile at 250,000 commits/s for 2 s. Each cell gives two alternating runs.

| Variant | p99 in ms, 8 connections | p99 in ms, 64 connections | Primary's cores, 8 connections |
|---|---|---|---|
| Two client threads | 8.9, 15.7 | 180, 87 | 1.03, 0.94 |
| Mutexes spin for 30 us before they sleep | 5.7, 10.0 | 12, 40 | 1.19, 1.03 |
| Spinning, one client thread | 35.1, 6.5 | 50, 155 | 0.59, 1.13 |
| The same with 100 us between small groups | 9.6, 5.8 | 29, 403 | 0.63, 1.17 |
| Spinning, one client thread, 64 inline writes | 424, 12.7 | 1065, 46 | 0.36, 0.75 |

The noise exceeds most differences, so no variant was adopted. Spinning had the lower p99 in all four pairs at
10-15% more CPU on 8 connections, and is the first to repeat on a quiet machine.

In a profile of the primary on 8 connections, `sendmsg` took 26% of the samples, `futex` 13%, `recv` 12% and
`epoll_wait` 8%; `memmove` and CRC32C together took 6%. So the number of messages and wake-ups sets the cost,
more than the bytes do. The guess that a briefly held mutex would rarely put a thread to sleep was wrong: most
of the `futex` time was mutex contention.

With 10,000 connections each commit needs its own read and write. Of 100,000 commits/s offered (load average 6 to
9), two client threads confirmed 94,000 and 70,000 per second, and four confirmed 65,000 and 73,000. More threads
did not help while the cores were shared.

## One owner for each connection

The second design had one handler thread ([commit-latency.md](commit-latency.md)). A trace showed two faults. That thread kept the first 16
connections, among them the busiest. It also read acknowledgments from sockets that another thread was writing, and so waited for their locks.

Now one thread reads and writes a connection, and passes it on when `select_owner` names another. That removed the socket mutex and the active
writer. Asio only connects and accepts, on its own thread. p99 in ms, single runs of 4 s on different hosts:

| Step | 250,000/s | With TLS | 1,000,000/s | 1,500,000/s |
|---|---|---|---|---|
| Before | 1.63 | 3.42 | 6.75 | 969 |
| Clients leave the handler's thread; no Asio in the loop | 1.61-1.99 | 1.92 | 3.4-312 | 29.6 |
| One owner | 1.60 | 1.98 | 4.98 | 13.4 |
| A thread for the standby's stream | 1.69 | 2.02 | 4.16 | 10.0 |
| That thread only at high rates; longer adaptive coalescing | 1.68-2.21 | 1.79 | 3.08 | 5.01 |

With 10,000 reconnecting writers the slowest commit took 1.1-1.2 s. Accepted sockets now inherit their options, and a connect is repeated after
100 ms instead of the kernel's 1 s. Together these gave at most 309 ms in ten trials. Listen overflows still occur.

## Established connections closed by `connect_timeout`

Nodes logged "not established within connect_timeout" without a fault. Both guesses were wrong: a repeated connect closes its
previous socket, and each client session sends a message when it connects. The accept callback posted `start_setup`, and with
`concurrency_hint=1` Asio holds such a task in a private queue until the callback returns. If the opener's thread was preempted,
the network thread read the first message and posted `finish_setup` first. The timer then closed a working connection after 10 s.

Without the hint, tasks run in the order of their posting. The unit test forces that interleaving and fails with the hint.
With 1,000 or 8,000 `rwal bench` connections on two cores, the warning appeared in 4 of 6 runs with the hint, and in 0 of 6 without it.

## Threads by load

With 64 connections the primary polled on five cores at any rate. p99 in ms of two 4 s runs, flush-only:

| Rate | One thread, 1.3 cores | Four socket threads, 5 cores |
|---|---|---|
| 40,000/s | 1.46, 1.38 | 1.32, 1.29 |
| 40,000/s with TLS | 1.81, 1.87 | 1.40, 1.43 |
| 70,000/s | 1.75, 1.56 | 1.32, 1.29 |
| 120,000/s | 2.15, 2.61 | 1.35, 1.34 |
| 250,000/s | 3.44, 3.62 | 1.50, 1.48 |

One socket thread was worse than none (1.40 against 1.29 ms), so all of them join at about 50,000/s. The first second after a step to 250,000/s
had a p99 of 2.61 ms, against 2.01 ms on another host before. At 250,000/s, seven socket threads did not improve p50.

## The scheduler packs light threads

The test machine's kernel has `sched_vcpu_pack=15`, and places threads with a low utilization on shared cores. Two flush threads shared a core in
about half of the samples, and a bulk thread shared a handler's in a third. p99 in ms of four rounds of 4 s, reference profile:

| Design | Commits | Tail reader's lag | Cores | Kept |
|---|---|---|---|---|
| Before | 1.90, 1.93, 1.99, 2.23 | 0.81-2.02 | | |
| The spare's sender polls | 1.84, 1.88, 1.90, 2.01 | 0.60-1.75 | +0.8 | With socket threads only |
| A socket thread sends to the spare | 1.97, 1.87, 2.15, 2.01 | 0.80-1.38 | -0.2 | No |
| The disk model polls instead of sleeping | 1.69, 1.75, 1.73, 1.75 | 1.20-1.96 | +1.7 | No |

The last row gave 1.37-1.39 ms on flush-only, about 0.4 of PostgreSQL. It changes the instrument for rwal alone, because the peers' model
sleeps too. It does show that the flush threads' scheduling is the remaining distance to that goal.

Disjoint sets of cores for polling, flushing and background threads gave 1.63, 1.43 and 1.67 ms on flush-only, against 2.10, 1.48 and 1.65. The flush
threads waited as long as before. Writing the replies to a completed flush before the round's reads saved 10-20 µs of p50, and was kept.
