# Figures that the performance page had before release 0.5

They are of releases 0.1 to 0.4, and of early commits of 0.5. "This release" and "this page" refer to the page of that time.

## Method

Three nodes, etcd and the load generator share the stated cores of one AMD EPYC virtual machine, and communicate over loopback.
`rwal bench` offers Poisson arrivals with about 780 incompressible bytes per commit, and verifies every commit. Latency runs from
the scheduled arrival.

| Term | Meaning |
|---|---|
| Engine shape | 64 writers on 2 connections |
| Fleet shape | 64 writers on 64 connections |
| Flush-only disk | tmpfs with 500 µs per flush |
| Reference disk | The same, limited to 1000 MB/s |
| Real disk | One virtual device, which all nodes share |
| CPU | CPU seconds per million commits. At 250,000/s, 4 is one core. |
| Roofline | The p99 of two flush periods: 1.0 ms on a flush-only disk |

The [peers](../benchmarks/peers/README.md) are PostgreSQL with batched inserts and a synchronous standby, and `minimal`, which
only replicates and flushes. They use no TLS and have no spare.

```sh
scripts/build all
taskset -c 0-7 benchmarks/run peak peers --tls --writers 64 --connections 2   # --help lists all cases
```

The three sections on numbers of cores have the medians of three alternating series at `6827b20`, with runs of 3-5 s that leave out the first 500 ms.
Disks are flush-only and rwal has TLS unless stated. `log_budget` is 1 GB, and other settings have their defaults.
A series is *quiet* if `minimal` has a p99 below 1.8 ms. The series on 8 cores were quiet, and those on 32 were not.

The generator calls `Client::send_commits` after each burst. *CPU of the client* counts only the library's own threads, so it omits
the submission and the sends of that call.

## Many logs

These are three runs each at `cacfcf7`, on 32 cores with TLS, reference disks and `node_budget=4GB`. Every confirmed commit was verified.
The first row is `benchmarks/run platform`: 350,000 commits/s spread by Zipf, and 250,000/s on one more log, for 90 s. The second is `platform-32`.

| Logs | Nodes | Commits/s | p50, ms | p99 of the worst log, ms | Refused | Cores of the nodes | Memory of a node, MiB |
|---|---|---|---|---|---|---|---|
| 1,000 | 12 | 600,000 | 14.7, 9.2, 10.1 | Refusals, 357, 221 | 4.3%, 0, 0 | 20 | 305 |
| 32 | 3 | 250,000 | 3.7, 3.7, 3.6 | 6.8, 6.9, 6.7 | 0 | 4.9 | 201 |

600,000 commits/s is the limit of this machine: the thread that runs each node's replicas is busy all the time. A node failure at that rate causes refusals.

With 64 logs on 6 nodes at 100,000 commits/s, a failure of the busiest log's primary refuses nothing:

| Fault | Slowest commit, ms | p99 of the worst log, ms |
|---|---|---|
| Killed | 32, 34, 32 | 3.3, 3.6, 3.1 |
| Frozen | 72, 70, 69 | 3.3, 3.7, 3.4 |

```sh
scripts/bench --tls --nodes 6 --racks 3 --logs 64 --set node_budget=4GB --clients 4 --rate 100000 --duration 15s --signal STOP --signal-after 10
```

## One log against release 0.4

Three alternating runs of 3.5 s with `scripts/bench --tls --profile flush-only`, in Clang builds. Saturation is `--closed-loop 48000`.

| Case | 0.4 | 0.5 |
|---|---|---|
| Saturation on 32 cores, million/s | 0.77, 0.89, 0.79 | 1.87, 1.85, 1.85 |
| p99 at 1,000,000/s, ms | 103, 1,183, 826 | 6.3, 5.2, 6.1 |
| p99 at 250,000/s on 8 cores, ms | 2.28, 2.23, 2.23 | 2.52, 2.36, 2.56 |
| p99.9 there, ms | 3.2, 2.6, 2.9 | 7.7, 4.6, 5.7 |

The remaining sections have not been measured with release 0.5.

## 250,000 commits/s on 8 cores

At `ee19517`, the median p99 of three runs of `scripts/bench --tls --profile flush-only --rate 250000 --writers 64 --connections 2` is 3.16 ms over
10 s. It is 7.28 ms over 90 s with a `file://` archive on tmpfs and a held checkpoint. No commit is refused, and a killed primary causes a gap of 24 ms.
Release 0.3 had 2.36 ms, 6.36 ms and 30 ms in the same series, whose runs (`journal/cost-of-fixes.md`) varied by up to 2.9 ms. All later figures on this page are
of release 0.3, which did not download objects again before it recycled their commits.

| System | p50, ms | p99, ms | Worst p99, ms | p99.9, ms | CPU of primary and standby | CPU of the spare | CPU of the client |
|---|---|---|---|---|---|---|---|
| **Engine** | 1.41 | **2.10** | 2.18 | 3.41 | 8.1 | 2.6 | 2.2 |
| **Engine, `file://` archive on tmpfs** | 1.42 | **2.20** | 3.52 | 4.36 | 9.0 | 3.9 | 2.2 |
| Engine, no TLS | 1.30 | 1.85 | 2.23 | 2.34 | 6.0 | 1.4 | 1.5 |
| Fleet | 2.62 | 4.85 | 5.21 | 5.96 | 12.5 | 2.6 | 6.9 |
| **PostgreSQL** | 2.52 | **3.50** | 3.52 | 4.11 | 8.0 | | |
| `minimal` | 1.20 | 1.56 | 1.79 | 4.14 | 4.7 | | |
| Release 0.2, engine | 1.29 | 1.93 | 1.98 | 3.70 | 7.1 | 2.3 | 4.7 |
| Release 0.1, fleet | 2.98 | 7.41 | 8.98 | 11.7 | 17.3 | 3.3 | 7.2 |
| Engine, real disk | 1.27 | 2.36 | 3.10 | 3.82 | 9.9 | 2.9 | 2.7 |
| PostgreSQL, real disk | 1.76 | 2.82 | 4.00 | 3.56 | 9.7 | | |

Release 0.2 has its own TLS record layer, which is faster than libssl, and its client polls on a whole core.

The distance to the roofline is four network hops, with their encryption, system calls and wake-ups. The primary's handler thread is about 90% busy, so
commits also queue there. In the fleet shape, each connection needs its own small messages in each flush period. The journal has the
profiles and other designs (`journal/commit-path.md`).

With TLS, 8 cores do not sustain this rate from 10,000 connections: some commits are refused, and many more after a failover.

## Other rates on 8 cores

| System | Commits/s | p50, ms | p99, ms | Worst p99, ms | p99.9, ms | CPU of primary and standby | CPU of the spare | CPU of the client |
|---|---|---|---|---|---|---|---|---|
| Engine | 40,000 | 1.24 | 1.69 | 1.80 | 2.36 | 36.1 | 6.8 | 6.8 |
| Engine | 500,000 | 2.67 | 5.28 | 5.37 | 6.98 | 6.0 | 2.1 | 2.4 |
| PostgreSQL | 500,000 | 2.74 | 6.17 | 6.20 | 9.35 | 5.0 | | |
| Engine | 750,000 | 5.64 | 15.0 | 470 | 18.1 | 4.5 | 1.8 | 1.6 |
| PostgreSQL, 16 connections | 750,000 | 3.05 | 4.95 | 5.77 | 9.75 | 2.8 | | |

PostgreSQL is not tuned for 500,000/s here; the peers' own series give it 4.0 ms. At 750,000/s, rwal's three nodes and the generator use nearly all 8 cores.

## Other numbers of cores

The rate is 250,000/s unless stated. *Polling* is `network_threads=5`, and `poll_duration=200us` in the nodes and the client.

| System | Cores | p50, ms | p99, ms | Worst p99, ms | p99.9, ms | CPU of primary and standby | CPU of the spare | CPU of the client |
|---|---|---|---|---|---|---|---|---|
| Engine, no TLS | 2 | 2.36 | 5.28 | 6.59 | 6.39 | 3.5 | 1.0 | 1.1 |
| PostgreSQL | 2 | 3.00 | 5.56 | 6.25 | 7.18 | 5.6 | | |
| Engine | 4 | 2.44 | 6.42 | 8.13 | 10.4 | 6.5 | 2.2 | 2.3 |
| Engine, no TLS | 4 | 1.41 | 2.21 | 2.67 | 4.13 | 5.3 | 1.2 | 1.1 |
| PostgreSQL | 4 | 2.56 | 3.57 | 3.57 | 4.73 | 7.2 | | |
| Engine | 32 | 1.46 | 2.16 | 2.52 | 5.05 | 8.7 | 2.9 | 3.0 |
| Engine, no TLS | 32 | 1.29 | 1.89 | 2.05 | 3.90 | 6.4 | 1.5 | 1.9 |
| Fleet, polling | 32 | 1.34 | 1.80 | 1.86 | 2.20 | 26.8 | 4.3 | 24.9 |
| PostgreSQL | 32 | 2.60 | 3.51 | 3.52 | 4.00 | 8.9 | | |
| `minimal` | 32 | 1.21 | 2.35 | 2.52 | 4.81 | 4.8 | | |
| Release 0.1, fleet | 32 | 1.28 | 1.84 | 4.98 | 5.18 | 33.2 | 7.1 | 26.3 |
| `baseline`, fleet, no TLS | 32 | 3.08 | 8.00 | 8.03 | 10.5 | 14.2 | 2.0 | 8.2 |
| Engine, 40,000/s | 32 | 1.21 | 1.70 | 2.20 | 4.59 | 39.4 | 7.5 | 9.0 |
| Fleet, 40,000/s | 32 | 1.49 | 2.33 | 2.72 | 2.82 | 44.5 | 7.9 | 58.4 |

## The archive

These are the figures of this release, with TLS in the engine shape at 250,000 commits/s. `benchmarks/run 'archive-*' 's3-*'` has the cases.
A figure is from a single run unless stated. A *tournament* is 90 s at that rate on reference disks.

| Figure | Cores | Result |
|---|---|---|
| Tournament without an archive: p99 | 32 | 2.93 ms |
| Tournament with an archive on tmpfs and a held checkpoint: p99 | 32 | 2.79 ms |
| Tournament with compressible records, without an archive: p99 | 32 | 2.74 ms |
| The same, with an archive and a held checkpoint | 32 | 2.97 ms |
| Tournament without an archive, on a busy host: p99 | 8 of 32 | 4.26 ms |
| `deployed-tournament`, with the wallet, S3 and a paused primary, on a busy host: p99 | 32 | 7.41 ms |
| Catch-up after an outage of S3, with 200 ms per request and 80 MB/s per connection | 8 of 32 | 314 MB/s |
| p99 of the 24 s that include this catch-up | 8 of 32 | 15.5 ms |
| The same, if the modelled store shares the cores, median of three | 8 | 37 ms |
| Tournament in which 5% of S3 requests fail or hang: refused commits | 8 | 0 |
| The same: largest resident memory of a node | 8 | 459 MiB |
| Slowest of 10 searches by time in 30,000 objects, `file://` | 8 | 0.11 s |
| The same on SeaweedFS | 8 | 0.28 s |
| `rwal verify` of a local archive of 20 GB | 8 | 2.6 GB/s |
| The same: resident memory | 8 | 108 MiB |
| Restore from that archive, until a commit is confirmed | 8 | 1.8 s |
| Archive of JSON wallet events, relative to `zstd -1` plus headers | 8 | 108% |

A catch-up takes about two cores, and slows commits while it lasts. The journal has the
profiles and other designs (`journal/archive-latency.md`).

## Engines

These use TLS, reference disks and `log_budget=2GB`. The log has 8 cores, and the engine and the game servers have 8 others. The wallet
runs at 250,000/s, and no request failed. The [cases](../benchmarks/faults.md#wallet-scenarios) run with `taskset -c 0-15 benchmarks/run CASE --tls`.

| Case | Figure | Runs | rwal |
|---|---|---|---|
| `engine-threads` | Rate of 512 waiting threads, with `poll_duration=200us` | One of 20 s | 240,000/s |
| `engine-threads` | Their p99 | One of 20 s | 3.38 ms |
| `wallet-latency` | p99 of `rwal-wallet bench` | One of 90 s | 3.92 ms |
| `wallet-latency` | Its excess over `rwal-wallet load` | One of 90 s | 0.31 ms |
| `wallet-killed` | Worst gap | 6 | 70 ms |
| `wallet-paused` | Worst gap | 3 | 462 ms |
| `wallet-partitioned` | Worst gap | 3 | 427 ms |

The kernel's cost of blocking and waking limits the waiting threads. A short stall at the start of each checkpoint sets the wallet's p99.

On the real disk, with all processes on 8 cores, RocksDB reached 65,800 commits/s on rwal with 2,048 threads. That is 1.63 times the best
rate of its own synchronous WAL, which has 128 threads. With 128 threads rwal is slower, at 32,400/s. These are single runs of 8 s of `engine-rocksdb`.

## Java, Go and Python

`benchmarks/run binding-java binding-go binding-python --duration 6s` alternates one process of each language with the same generator in C++. It offers
250,000 commits/s of 750 bytes to one log, on reference disks, and then reads them back. The table has the ranges of three runs on an otherwise idle
32-core machine.

| Client | Commits/s | p50, ms | p99, ms | Commits read/s |
|---|---|---|---|---|
| Java | 250,000 | 2.5-2.7 | 3.3-3.6 | 774,000-790,000 |
| C++, in Java's series | 250,000 | 2.4-2.5 | 3.2-3.5 | 801,000-809,000 |
| Go | 250,000 | 2.7 | 3.7-3.8 | 735,000-752,000 |
| C++, in Go's series | 250,000 | 2.4-2.5 | 3.2-3.4 | 788,000-812,000 |

Python commits at most 236,000/s, and reads 207,000/s, in one run.

With the same rate spread over 100 new logs on three nodes, Java and C++ keep the rate with a p50 of 8-9 ms, but their p99 is 0.6-3.7 s.
Reading those logs one after another yields 413,000-440,000 commits/s in Java and Go, and 455,000-477,000 in C++.

## Separate machines

These 8-core virtual machines have a tunnelled network, with round trips of 2-10 ms and bursts of packet loss. One pair carries 210-350 MB/s, and the others
90-160 MB/s; one connection gets about half. Speeds vary between runs. With *four* machines, the client and each node have their own. With *two*, the primary
has one machine of the fast pair, and all other processes share the other. rwal has TLS and the engine shape, and disks are flush-only.

Each value is the median of three alternating runs of 8 s, unless it is the worst.

| Machines | Commits/s | rwal's p50, ms | rwal's p99, ms | rwal's worst p99, ms | PostgreSQL's p50, ms | PostgreSQL's p99, ms | PostgreSQL's worst p99, ms |
|---|---|---|---|---|---|---|---|
| 4 | 60,000 | 14 | 25 | 71 | 18 | 39 | 71 |
| 2 | 160,000 | 10 | 30 | 187 | 13 | 105 | 116 |
| 2 | 250,000 | 36 | 671 | Refusals | 121 | 326 | 608 |

250,000/s is the limit of the fast pair, and PostgreSQL fell behind in two of those runs. With 8 client connections, rwal refused nothing at that rate in three
runs. Raise [`connections_per_thread`](../docs/clients.md#options-and-threads) on such a network.

These are medians of p99 in ms, from three alternating runs of 5 s on four machines. Equal runs differ by a factor of ten or more.

| Commits/s | Shape | Release 0.1 | Release 0.2 | Release 0.3 |
|---|---|---|---|---|
| 40,000 | Engine | 134 | 16 | 20 |
| 40,000 | Fleet | 33 | 26 | 36 |
| 100,000 | Engine | 26 | 1,787 | 37 |
| 100,000 | Fleet | 514 | 877 | 45 |

Faults on four machines, as the worst of three trials:

| Fault | Commits/s | Figure | Seconds | Refused |
|---|---|---|---|---|
| 20 ms of extra delay on a member's link | 40,000 | Replacement | 1.12 | 0 |
| 3% loss on a member's link | 40,000 | Replacement | 1.03 | 0 |
| Half the needed bandwidth on a member's link | 40,000 | Replacement | 1.48 | 0 |
| The primary is lost 3 s after the spare's 10 s partition | 40,000 | Gap | 0.07 | 0 |
| The same, at the limit of the links | 80,000 | Gap | 1.26 | 217,146 |

The steps of `benchmarks/run deployed-tournament` ran once at each of two rates on four machines. p99 was 52 ms at 35,000/s, and 952 ms at 50,000/s, where
the backlog of the failover took 6 s to drain. Nothing was refused, the audits passed, and the archive matched its token.
With SeaweedFS on the client's machine, commits were refused for 3 s after a failover to a node whose link to that machine is slow.
`journal/separate-machines.md` has the single runs and the other designs.
