# One client runtime for many logs

## Problem

A `Client` of release 0.4 has its own threads and buffer, a watch of every node that it probes each 500 ms, and a socket for each writer
channel and reader. Each reader also gets a keepalive every 100 ms. For 1,000 logs with three replicas, that is 1,000 threads, 5,000 sockets
and 22,000 messages per second while nothing is committed.

## Design

| Part | Scope | Job |
|---|---|---|
| `ClientLoop` | A thread | The scheduler, the coalescer and the routing of all logs |
| `ClientCore` | A log on a thread | The topology and the sessions |
| `NodeLink` | A shared socket | Keeps it open, probes the node, and reads its clock |
| `ClusterSession` | A thread | Requests that any node answers |
| `LogLocator`, `LocationTracker` | A thread, a log | One lookup for all logs that need one, with a backoff for each |

The writer, reader, lease and request sessions are unchanged, because a channel behaves as a connection.

- **`Client::connect` starts without a lookup.** It sends the hello of 0.4 on a socket of its own, and looks the log up only when a node answers
  that it does not have it. A lookup first would cost every client of an initial log a round trip, and fail on 0.4.
- **A rejection by all known replicas is not final for a catalog log.** A client that was paused through three moves sees exactly that. It reports
  `log_mismatch` only after a lookup has found no log with its `log_id`.
- **The probe also carries the node's clock.** Deadlines of requests are converted with an offset that each probe of 0.4 refreshed. Without any
  probe, a drift of 100 ppm would make it wrong by 8 s a day.
- **Watches wait for their link.** Otherwise a dead node with 250 replicas costs each thread 2,500 connection attempts per second.
- **A query is hedged, a change of the catalog is not.** A copy of `CreateLogs` that waits in a paused node could create a log again after its
  deletion. So a query first finds a node that answers, and the change goes only there.
- **A log holds at most as much of the buffer as is free.** The rule for each writer alone let the 64 writers of a stalled log take 99.8% of it.
- **The send interval grows by 40 µs for each busy socket**, to 480 µs with 12 nodes. It began with 30 µs. It is also at least a sixteenth of the median log's latency, so that
  overloaded nodes get fewer and larger messages. The rule of 0.4, a mean over all confirmations, would let one overloaded log delay all others by up to 2 ms. The median rule itself is not measured yet: compare `--coalescing-interval 1ms` with the default.

## Failover

Writers of a catalog log hold the link to each replica's node, so the channel to a new primary opens on a connected socket. Writers of the initial
log open an idle second connection to the standby, 0.5 to 1 s after the first. The delay keeps those handshakes away from a failover's backlog, and
spares short-lived clients. After a new connection, the writers' oldest commits go first. Neither gain was measured by itself.

The second connection shifts every random draw of the simulator. In five builds with it, six different scripted tests failed at least once, with
thresholds on epoch counts, archive pacing and a latency of 1.03 s against 1 s. Only one cause was analysed. Scripted scenarios at first kept
the connections of 0.4, and [now use the second one too](changed-tests-0.5.md#the-connection-to-the-standby). The analysed cause was a real bug, which also occurs without
the change among 150 seeds: a reader claimed to be at the tail for seconds while one large message was arriving. It now stops after 300 ms.

## Where the client's time goes

Three alternating runs on an otherwise idle 32-core machine, with TLS and Clang. The values are CPU microseconds for each commit, and include the
setup. The nodes' handlers were near saturation in all runs, so the latencies say little about the client.

`scripts/bench --tls --nodes 12 --racks 3 --logs 1000 --rate 100000 --hot-log-rate 150000 --clients 4 --duration 6s`

| Variant | Network threads | Generators | Verifiers | Cores in total | p50, ms |
|---|---|---|---|---|---|
| First version | 14.5, 14.4, 14.5 | 5.2, 6.0, 5.5 | 1.5, 1.6, 1.6 | 5.1, 5.4, 5.2 | 10.1, 6.6, 8.8 |
| With the five changes below | 14.8, 13.9, 11.6* | 6.0, 6.3, 4.6* | 1.6, 1.5, 1.6* | 5.5, 5.3, 3.9* | 5.7, 6.0, 34* |
| The same, but only the network thread sends | 14.4*, 16.3, 16.2 | 2.7*, 2.6, 2.6 | 1.5*, 1.5, 1.5 | 4.6*, 5.0, 4.9 | 15*, 6.6, 6.2 |

\* The host withheld CPU time, and commits were refused.

The five changes were: the alias method for the choice of a writer, a prefetch of the next commit's buffer, no look at the topology in a busy session's
round, appending batches to a reader's untaken result, and timing the generator's bursts from its last send. **Together they gain nothing in CPU time
that exceeds the noise**, and were not measured one by one. The wrong guess was that the cost is for each commit. With one log at about 1,000,000/s, the
same threads need 1.9 µs (network) and 0.4 µs (verifier) for each commit, a seventh and a quarter of the above. With many logs the cost is for each message
and wake-up, and for the cache misses of a cold log. No function has over 7% of the profile.

Sending from the generator's thread costs 0.35 cores more than leaving it to the network thread, and had the lower p50 in each pair, so it stays.

With one log, each of the four generators submits an arrival after 0.05 ms at the median while 1,200,000/s are offered, and the nodes confirm
930,000 to 1,030,000/s. The client is not that limit.

## The client under the whole platform load

Single runs of 6 s on an otherwise idle 32-core machine, with temporary counters in the client. Each of the four clients has 150,000 commits/s.

**First series: the nodes were overloaded** (p50 18-34 ms), so the send interval followed their latency. Each client thread waited for a core about as long as it ran,
with only 24 cores busy. Times are medians in ms.

| Network threads | Who starts a send | Interval | Arrival to submission | Submission to socket | Cores of the clients |
|---|---|---|---|---|---|
| 1 | The generator sends | 1.33 | 0.91 | 1.73 | 5.1 |
| 1 | A timer | 1.86 | 0.21 | 2.88 | 5.1 |
| 2 | The generator wakes them | 1.56 | 1.12 | 1.32 | 5.5 |
| 2 | A timer | 1.13 | 0.13 | 1.17 | 6.2 |
| 1 | The generator sends, with a fixed interval | 0.95 | 0.64 | 0.88 | 5.4 |
| 1 | A timer, with that interval | 0.88 | 0.13 | 1.32 | 5.8 |
| 2 | A timer, with that interval | 0.83 | 0.12 | 0.86 | 6.5 |

Sending from the caller adds no parallelism, because it holds the loop's lock: for 0.5-0.7 ms with 12 sockets, during which no confirmation is read. It also moves the state
of every writer between two cores. With more than four busy sockets, `send_commits` now leaves the work to the network thread.

**Second series: faster nodes** (p50 5.3-5.8 ms), one network thread that the generator wakes, and an interval of 40 µs for each socket.

| Phase, ms | Half | 90% | 99% |
|---|---|---|---|
| Arrival to submission | 0.39 | | 1.1 |
| Submission to socket | 0.52 | 1.0 | 2.05 |
| The round that a confirmation finds running | 0.36 | 0.72 | 1.65 |

| Thread of one client | Cores |
|---|---|
| Network thread of the writers | 0.79, over half of it in the kernel |
| Generator | 0.22 |
| Network thread of the readers | 0.2, and 0.4 with the hot log |
| Verifier | 0.08, and 0.17 with the hot log |

| Change | Gain |
|---|---|
| Prefetching of sessions, one frame and no `std::deque` for the channels, no observer in a writer's round, and no sends by the caller | 1.44, 1.52 to 1.32, 1.23 cores for one client on a busy machine. Not measured one by one. |
| The verifier wakes every 2 ms instead of 0.5 | About 0.02 cores for each client |
| `RoundPacer` on the client's thread | None: 5.77 against 5.71 cores. Not kept. |
| No socket loops in the client | None. Not kept. |
| An interval of 1 ms for 100 equally busy logs on three nodes | None in the nodes' CPU time. Their disks set that latency. |

A second network thread used to double the sockets, because logs took the threads in turn. Logs with the same primary now share a thread, and the benchmark
uses one thread for each 125,000 commits/s. With many sockets its generator submits three times in each interval, so that a timer's send finds the recent arrivals.

**The expected gain of 1 ms in p99 was not shown.** Three consecutive runs of 5 s at `e6b96bb5`, while the host withheld some CPU time:

| Network threads | p50, ms | p99, ms | Worst log's p99, ms | Cores of the clients |
|---|---|---|---|---|
| 2 | 4.98 | 10.6 | 13.7 | 7.2 |
| 1 | 5.37 | 10.9 | 11.8 | 6.6 |
| 2 | 5.87 | 13.0 | 14.2 | 7.0 |

An arrival is now submitted after 0.16 ms instead of 0.39, but the clients take 1.3 cores more than in the second series. Two threads stay, because one is nearly
saturated, and had a p99 of 40 against 22 ms in a pair of runs with more steal time. That is weak evidence. Compare `--network-threads 1` in longer runs.

With 32 logs on three nodes at 250,000/s, `--coalescing-interval 350us` raised the worst log's p99 from 4.2 to 4.4 ms, and saved 1.0 cores of the clients and 0.8 of the nodes.

## After a failover

Six nodes, 250 logs and 82,500 commits/s on 8 cores of a busy machine. The hot log's primary was frozen, and in a second run killed. Nothing was refused. Times are in ms.

| Phase | Hot log | Median of 41 logs |
|---|---|---|
| Activation to the channel on the new primary | 2.0, 1.9 | 4.3, 2.4 |
| Opening the writers, which is one commit | 7.2, 7.1 | 6.1, 8.4 |
| To the first confirmation | 7.0, 4.4 | 9.7, 8.9 |

An idle writer moves only with its next commit. Commits cannot follow the open at once, because only its answer says which of them the log already has.

## What stands in the way

- A write to a socket costs about 18 µs on loopback, with the receiver's network stack and wake-up. Each client makes 20,000 per second, and as many reads.
- 1,000 idle logs took 0.31 cores on 12 nodes without any client, mostly for heartbeats, and 0.41 with four clients. The probes of the readers' sockets, every 100 ms, are most of that difference.
