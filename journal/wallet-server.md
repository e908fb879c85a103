# The networked wallet

**Problem.** A user had to write the code that is easiest to get wrong: finding the active instance, retrying with the same id, and
reading safely. The example must be small enough to copy, and carry 250,000 requests/s from 16 game servers.

Except in the section on 16 cores, all figures are from one virtual machine with 8 cores, with TLS and reference disks. The three nodes, the wallet and the game servers
shared it, although the targets assume 16 cores. Its host was busy: the p99 of `load` varied from 2.3 to 12.6 ms between runs. Compare
only figures of one row. The measurements of latency and gaps precede the host's `confirm_read`, and had no reads.

## Design

| Decision | Reason |
|---|---|
| Fixed little-endian headers | The log entries already have this form, and a game server in another language needs no library. |
| Every retry closes the connection and sends all unanswered requests again | One path covers takeovers, errors and silence. A window of 2 MiB bounds its cost. |
| The log's certificates, with an allow list for the role `read` | Game servers need `read` for discovery. Trusting the authority alone would let the certificate of a monitoring system make payouts. |
| No limit on how far an id may be above the highest one | A limit would refuse all new ids after a long outage, during which the counter advances. |

## Latency at 250,000/s

Runs of 5 to 8 s. Only the last three rows alternated the two builds.

| Change | p99 before, ms | p99 after, ms |
|---|---|---|
| First design, `fa2366f`: network threads call the engine under a mutex | | 325, 487 |
| They poll every 50 or 100 µs instead of blocking; not kept | 325, 487 | 1,007, 247 |
| One thread runs the engine, behind a queue, `fce5445` | 1,007, 247 | 8.7, 9.9 |
| The client frees messages on the thread that allocated them, `c357a28` | 31.7, 29.9 | 24.6, 23.5 |
| TLS handles all records of a read or write at once, `9b7b71e` | 63.7, 27.0, 22.2 | 16.3, 23.6, 20.7 |
| Polling pauses while other threads need the core, `84f4f5c` | 22.9, 18.4, 15.2 | 12.4, 11.5, 15.2 |

The first guess was that wake-ups were the cost. The bottleneck was the mutex: the engine needs about half a core, and a thread that
waits for it also stops decrypting.

`asio::ssl::stream` completes one record of 16 KiB in each turn of the event loop. The busiest game server sends 3,400 of those per second,
and a turn over 16 connections takes longer than 300 µs. With one network thread, that connection queued for 25 to 200 ms. With OpenSSL on
memory buffers the p99 of that configuration is 9 to 23 ms, so Asio handles only the sockets.

At 40,000/s, polling lowers the median from 1.75-1.89 ms to 1.62-1.76 ms, beside 1.18-1.27 ms for `load`.

**The target of 0.7 ms above the p99 of `load` is missed on this machine.** Three alternating runs of `wallet-latency`:

| Network threads | Seconds | p99 of `bench`, ms | p99 of `load`, ms | Median excess, ms |
|---|---|---|---|---|
| 1 | 90 | 66.8, 22.3, 15.7 | 6.4, 6.6, 8.2 | 15.7 |
| 2 | 45 | 24.4, 27.7, 17.2 | 12.6, 8.1, 2.5 | 14.6 |

The 16 connections carry about 90,000 messages/s, and each costs about 30 µs of CPU on both sides together, mostly in the kernel. That adds
nearly three cores to what `load` needs. The machine was 89% busy, and the network threads waited for a core for 9 to 20% of the time.

## Gaps at 250,000/s

Five trials each with `log_budget=2GB`, median and worst. No request failed.

| Case | Target, ms | Two network threads, ms | One, ms |
|---|---|---|---|
| `wallet-killed` | 150 | 106, 133 | 161, 197 |
| `wallet-paused` | 600 | 466, 574 | 672, 1,088 |
| `wallet-partitioned` | 600 | 521, 628 | 609, 1,071 (ten trials, 4 GB) |

One thread had the lower latency in short runs, 7.9 to 11.5 ms against 11.5 to 15.2, and was the default in `e64be2d`. The gaps reversed
that. The slowest request with two threads took 206, 769 and 967 ms, because the backlog drains slowly on a saturated machine.

At 10,000/s, the follower is active 18 to 25 ms after a kill. The first result follows after another 14 ms with one connection, and after
37 to 46 ms with 16, whose TLS handshakes share the threads. Connecting to followers in advance would save that, but discovery gives a client
only the active instance.

A later build had gaps of 434, 688 and 708 ms at 250,000/s, but 55 ms after a kill at 40,000/s. Its follower waited 5 ms for the end of the
lease after each read, and a read applies at most 1,024 commits, so it fell behind without bound. It now waits only after an empty read.
The gaps became 84, 381 and 397 ms, and the worst of five 107, 412 and 416 ms.

## 16 cores

The log has 8 cores. Three runs of 3 to 8 s each, and each series had its own machine. Series 3 saved a checkpoint every second.

| Series | Design | Median, ms | p99, ms | Kept |
|---|---|---|---|---|
| 1 | `load` | 1.73, 1.71, 1.73 | 6.68, 6.92, 3.93 | |
| 1 | `bench` | 2.25, 2.20, 2.06 | 4.75, 9.63, 6.23 | |
| 1 | `bench`, spinning mutexes and no `asio::post` for writes; the base of the next three rows | 2.02, 2.11, 2.06 | 3.64, 4.92, 6.16 | Yes |
| 1 | `bench`, one network thread on each side | 2.97, 2.49, 2.41 | 23.7, 6.82, 7.47 | No |
| 1 | `bench`, short time slices instead of polling | 2.20, 2.34, 2.26 | 5.67, 8.46, 4.79 | No |
| 1 | `bench`, the loop calls `send_commits` | 1.98, 2.06, 1.91 | 5.70, 4.33, 6.82 | |
| 2 | `bench`, that call once per coalescing interval | 1.89, 1.88, 1.79 | 4.65, 5.67, 4.36 | Yes |
| 2 | `load`, likewise | 1.71, 1.64, 1.66 | 4.23, 3.80, 4.20 | Yes |
| 3 | `load` | 1.66, 1.66, 1.66 | 5.05, 5.14, 5.51 | |
| 3 | `load`, tcmalloc releases no memory | 1.65, 1.61, 1.58 | 4.49, 4.08, 3.93 | No |
| 3 | `load`, the checkpoint thread yields for 12 ms first | 1.61, 1.61, 1.59 | 3.44, 3.95, 3.57 | No |
| 3 | `bench`, likewise | 1.89, 1.90, 1.86 | 5.47, 5.64, 6.03 | No |
| 3 | `bench`, the checkpoint thread has `SCHED_BATCH` | 1.90, 1.86, 1.89 | 8.78, 5.90, 6.72 | No |
| 3 | `load`, it has `SCHED_IDLE` | 1.62, 1.63, 1.59 | 2.47, 2.77, 2.36 | No |

One pair of runs of 90 s had an excess of 0.31 ms at the p99, within the target of 0.7 ms.
Between checkpoints, most intervals of 100 ms have a p99 below 3 ms in both programs. Each checkpoint begins with a stall of 3 to 5 ms,
which sets the p99. `SCHED_IDLE` removes most of it, so the checkpoint thread takes the core of a request thread until the kernel moves one.
That policy would starve checkpoints on a busy machine and fill the log, and an unprivileged thread cannot leave it.
Not tried: a core of its own for the checkpoint thread.

## Linearizability

Each instance has its own host. Besides `bench`, one game server for each instance reads from it whether or not it is active, because a
client that follows discovery rarely meets a deposed instance.

Neither Debian 12 nor conda-forge packages a linearizability checker, so the tests have their own, `wallet_history.py`. A unit test compares
it with the enumeration of all orders. The histories below were also checked with Porcupine 1.3.1, outside this repository. Its model was
one balance for each of the 200 players, with 2 s for each player's history, or 20 s for the seeded bugs.

| Build | Faults | Operations | Players in violation: own checker | Porcupine |
|---|---|---|---|---|
| Reads with `confirm_read` | 201 | 190,488 | 0 | 0, and 11 timeouts |
| Reads with an empty commit, `e64be2d` | 201 | 173,411 | 0 | 0, and 10 timeouts |
| Seeded bug: reads answer from memory at once | About 20 | 17,710 | 40 | The same 40 |
| Seeded bug: a retry gets a new id | About 20 | 19,690 | 168 | 167, and one timeout |

No request failed in the two long runs. Porcupine timed out on the busiest players, whose requests overlap during each outage: it visits
each subset of the overlapping reads and declined bets. `benchmarks/porcupine` therefore first removes each such operation that another one
within its interval implies, which preserves the verdict in both directions. It decides all 200 players of a run with 200 faults and
178,648 operations in 3 s, and accepts them. For the two seeded bugs it rejects the same 40 and 168 players as the own checker.
