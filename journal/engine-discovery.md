# Discovery and monitoring of engines

**Problem.** A game server could not learn which instance was active, and `rwal status` printed "No problems." with every
instance dead. After a killed engine, the whole gap at the game servers may be 150 ms, so discovery must add almost nothing.

## Where the address lives

| Option | Why not |
|---|---|
| A control record at each takeover | It needs format 3, and says who took over, not who is alive. It would also precede the catch-up, so clients would reach an instance that refuses them. |
| etcd | Clients would need credentials for it, and commits do not otherwise depend on it. |
| In the lease request, in the primary's memory | Chosen. Each instance already sends one eight times per `lease_timeout`, so a new primary relearns everything. Release 0.2 skips the field. |

## How a client learns of a change

These were compared on paper.

| Option | Why not |
|---|---|
| Watch the lease, as a follower does | It needs the `write` role, and the first watcher sets the timeout of an unheld lease. A game server could then delay a takeover. |
| A long-polling `Request` | No new session, but a request that expires closes the shared connection, and Python waits in slices of 50 ms. |
| A field of `Topology` | Every client would get every engine, from nodes that do not know the leases. |
| `WatchEngine` on its own connection, with a cache in the client | Chosen. A wait is a condition variable, so short timeouts cost nothing, and a follower names the active instance without blocking. |

A new primary knows no instance. Answering "none" at once would make every game server drop its connection at each failover of the
log. It answers "unknown" for up to 1 s instead, and clients keep their value.

## Measurements

`rwal dev --tls` on a shared 8-core machine with a load average near 50, two `rwal-balance-engine` processes with 6 committing
threads, and a Python client in `wait_for_instance_change`. Each row has 15 runs.

| From | To | Median | Maximum |
|---|---|---|---|
| SIGKILL of the active instance | The client has its successor | 44 ms | 57 ms |
| SIGSTOP of the active instance | The client has its successor | 366 ms | 378 ms |
| `follow_log` returns after the SIGKILL | The client has the instance | 1.3 ms | 3.0 ms |
| `follow_log` returns after the SIGSTOP | The client has the instance | 0.8 ms | 5.7 ms |

The takeover, not discovery, is nearly all of the gap. In 5 kills and 5 pauses of the log's primary, the client saw no change.

## What makes an engine exist

The first plan was a new record for retirement. It is unnecessary: format 3 already records which consumers an engine owns, and an
engine that is gone must lose them anyway, or they fill the log. So an engine exists while it owns a consumer, and retirement
removes those. The writer name and the prefix periods stay, because `replay_log` checks old commits against them. Names are never
used to guess ownership, so in format 2 a primary remembers only the engines that it has seen active.

`rwal writer remove` at first erased the periods, after which an instance with another prefix skipped the engine's commits. They now
stay until a 1,025th engine needs the entry, so the bound on the state is unchanged. `replay_log` without a name at first ignored them.
Requiring the name would break the audit of 0.2, so the primary now selects the only engine that has recorded the prefix. It cannot tell
whether an unrecorded `counter/2` is a mistake or the prefix of another writer, so that call must pass a name if the log has any engine.

## Thresholds

A follower's lag is judged in time: it is current if it has applied what was committed 1 s ago. A count of commits would suit only
one rate. A follower of an idle log never lags, so its report also says whether its loop has run. Duplicates are told apart by a random token
for each host, and only while both report, because a reconnection or a lost machine leaves a half-open connection.

An engine with one instance reports `engine_no_follower`. Exempting engines that never had a follower would hide the deployment in which
the second instance was forgotten.
