# The networked wallet

**Problem.** A user had to write the code that is easiest to get wrong: finding the active instance, retrying with the same id, and
reading safely. The example must be small enough to copy, and carry 250,000 requests/s from 16 game servers.

All figures are from one virtual machine with 8 cores, with TLS and reference disks. The three nodes, the wallet and the game servers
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
No run had 16 cores.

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

No request failed in the two long runs. Porcupine times out on the busiest players, whose requests overlap during each outage; with 20 s it used
20 GB. For a second check, each operation's interval was narrowed to the instant that the own checker's order gives it, within the recorded
interval. That history is stricter, and Porcupine accepts it for all 200 players of both runs.

## Revocation

A game server with a revoked certificate lost its connection to the log, but kept the wallet's address, and could still change balances.

| Option | Result |
|---|---|
| Ask the primary about each certificate | Needs no file on the engine's machine, but a new message, and a round trip in each handshake after a takeover. Not built. |
| Parse the deny list in the example | A second parser could disagree with that of the nodes. Not built. |
| Export the nodes' parser as `load_deny_list` | Chosen. |

A thread reloads the list and the certificates every second. Without the second part, the documented renewal, which revokes the old
serial number, would lock out a game server until its restart. A connection compares one counter for each read from its socket, and repeats
its authorization after a reload, so the network layer needs no list of connections.
