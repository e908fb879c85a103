# Standing leases

## Problem

An idle log with an engine was not idle. Each instance sent a `LeaseRequest` eight times per lease timeout and got an answer, the primary had a tick
every 50 ms for `LeaseClock`, and the active instance asked for the log's end every 50 ms, which is a linearizable query. With the default of 350 ms and two
instances, that is about 130 messages and 20 ticks per second for each log.

## Design

A client thread sends one `RenewLeases` with a random token to each node every 40 ms. A request that carries this token may *stand*: each renewal then
counts as its repetition, and the replica gets no event. The rule is that a request stands only while a repetition would tell neither side anything.

| A request stops standing when | Noticed by |
|---|---|
| The instance's state changes, or it has made no progress for half the timeout | The client. Its request says how long ago the holder was alive, so the lease ends on time. |
| No renewal has arrived for 100 ms | The node, with one timer for all links |
| The log has a new lsn, or the name has a new holder | The primary, at its next tick |
| The holder's request no longer stands, for a watcher | The primary |
| The epoch changes, or a connection fails | The client. After a failure it also replaces the token, because the node may not have noticed. |

Both sides then use the periodic requests as before. A lease decides only when a takeover starts, so no mistake here can break a promise.

- **The interval is fixed.** With an eighth of the lease timeout, the silence before the close of a killed holder's connection could not be told from
  an outage of the node, and the takeover would wait. Leases below 320 ms therefore never stand.
- **Sleep is not a pause.** `LeaseClock` took a long gap between two ticks for a pause of the node, after which a closed connection does not end a lease at once.
  It now asks whether the node has had rounds meanwhile.
- **The idle time of the socket** would need no message. But the network also counts the progress of sends as life, which a frozen process's kernel provides.

`TakeoverTest` and `DiscoveryTest` now also run on a catalog log, with the same limits. `StandingLeaseTest` requires that a log with a holder, two watchers
and a discovery client has no message and no timer.

`benchmarks/run idle-engines` has one active engine on each of 100 logs. In two runs on 8 cores of a busy machine, three nodes took 0.08 and 0.05 cores
without engines, 0.12 and 0.10 with them, and 0.29 and 0.45 with leases of 300 ms, which do not stand. The profile of the standing case shows only the rounds for the links.

## What remains

The client's threads still wake: each engine has a lease thread (22 ms) and a checkpoint thread (50 ms), and `follow_log` polls every 5 ms.
`Client::connect` uses sockets of its own unless it had to look the log up, so its leases do not stand.

## Failures of these tests with other seeds

With 12 values of `RWAL_SEED_OFFSET`, 9 had a failure on the initial log. All were faults of the tests, which predate the scenarios that they draw.

| Symptom | Cause | Change |
|---|---|---|
| No successor of a killed holder, or one after 490 ms | The simulated writers had used up `max_generation_count=16`, which the node said | 64 |
| A takeover of 120-260 ms | A quarter of the scenarios have flushes of up to 180 ms | In those, the limit includes two flushes |
| Five nodes are never all synchronized | A second spare with such a disk cannot keep up | In those, `can_fail_over` suffices |

None of the default seeds has slow disks, so their limits are unchanged. Afterwards 16 offsets passed.
