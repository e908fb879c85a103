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
- **The send interval grows by 30 µs for each busy socket**, to 360 µs with 12 nodes. It is also at least a sixteenth of the median log's latency, so that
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

## What stands in the way

- These runs precede the 5 ms feed of readers, which removes most wake-ups of the readers' threads. Measure again before changing anything.
- A writer's thread wakes for each confirmation, up to 24,000 times per second with 12 nodes. Reading the sockets at most every 100 µs would need
  support in `EventLoop`, and add about 50 µs of latency.
- An open lease is not free. Leases with one timeout renew in the same round and the same write, but each still sends a message eight times per timeout,
  and its primary needs ticks for `LeaseClock`. One renewal for a socket needs that clock in `Node`, and a message for an engine that has stalled.
