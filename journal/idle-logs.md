# Health for each node, and idle logs

## Problem

In release 0.4 each replica sends 20 heartbeats per second to each peer, flushes 10 probes per second, and runs its control path at each tick and
each heartbeat. 3,000 replicas would send 120,000 heartbeats per second. At the platform load nearly every log has commits in every second, so a design that only
stops the ticks of idle logs would not help there.

## Design

One `NodeHeartbeat` between two nodes has the disk, the links and the clocks. The replica's `Heartbeat` became a report, which is sent when it changes.
`PeerTable` combines the two into the existing `NodeView`, so the policy, the archiver and the streams kept their inputs.

| Decision | Alternative | Reason |
|---|---|---|
| A report is valid for one *session* of node heartbeats. Its end closes the replicas' channels. | Sequence numbers for reports | Reconnecting sends the report anyway, and closing the last channel replaces a socket that a partition has stalled. |
| A change is found by comparing encodings. | A list of urgent fields, as periodic heartbeats have | A field that is missing from such a list would never be sent. |
| Positions travel in `LogProgress`, at control ticks. | In the report | The receiver runs no control path for them. |
| Control ticks every 50 ms, every 500 ms, or never | Awake or asleep | See above. A log that has grown by 1 MiB gets 50 ms, because its checkpoint requests must keep up. |
| An idle replica gets a tick before the event that wakes it. | Teach each timer about idle time | About ten timers reset themselves at each evaluation in which nothing waits. One tick in the old state resets all of them. |
| Only a lost, suspected or stalled node wakes replicas. | Also each change of a latency by a factor of two | A noisy disk would wake 250 replicas again and again. An idle log gains nothing from a faster pair. |
| The hello is `PeerHello::is_node_scope`. | A new message | The transport and the authorization already check a `PeerHello`. |

The price is that a follower's `is_synchronized` can be 1 s older than before: 500 ms for the primary's position, and 500 ms for its own tick.

## Idle CPU

`rwal dev --nodes 12 --racks 3 --logs 1000 --tls` without clients. The figure is the CPU time of all nodes over 10 s, in single runs on a 32-core machine
with a load average of 20-28 from other work, which makes each wake-up expensive.

| Change | Cores |
|---|---|
| Reports for catalog logs; the initial log stays periodic | 1.28 |
| Reports for the initial log too; no TCP counters while idle | 0.62 and 0.49 |
| All nodes send their heartbeats at the same multiples of Unix time | 0.31 |

- The first guess was that one periodic log would not matter. It is on all 12 nodes, so it ran its control path with 12 views for each of 2,640 heartbeats per second.
  It now changes to reports when the catalog has a log, which excludes release 0.4. It keeps its own sockets, which can fail alone, so it still sends `LogProgress` twice per second.
- The remaining profile is flat, and half of it is the kernel. The cost is in wake-ups, not in messages: aligning the ticks reduced those of the handlers from about 4,500 to 1,500 per second, with the same messages.
- One commit per second kept three nodes at 100 heartbeats per second for each peer. That rate now needs 20 batches per second.
- Not tried: an idle interval of 100 ms. It would halve the rest, but a pause of 150 ms instead of 200 ms would then move every log of the node.

On an otherwise idle 32-core machine, commit `86adf8c` used 0.44 / 0.47 / 0.44 cores with four clients, open writers and readers on every log, and one commit per second:
`scripts/bench --tls --nodes 12 --racks 3 --logs 1000 --set node_budget=1GB --set log_budget=256MiB --rate 1 --clients 4 --duration 10s`. The required bound is 0.5, and the aim of 0.2 is missed.
The 12 nodes still exchange 2,640 heartbeats per second, whatever the number of logs. That run was not profiled.

A client later aligned the probes of its sockets for readers, which it sends every 100 ms. On 8 shared cores and with a profiler, one run each, the nodes fell from 0.59 to 0.40 cores,
and the wake-ups of a background loop from 90 to 33 per second. The second run also had fewer heartbeats between nodes without a common log. `d3f4771d` took 0.40 cores on the idle machine.

## What the simulator found

`rwal-simulate --many-logs` gives idle replicas extra ticks, and waits until all replicas are idle. Periodic heartbeats repair any lost state within 50 ms, and reports do not.

- A delayed channel delivered an old report after the new one, and then its end. The peer stayed unreachable. A report now closes the previous channel.
- The report of a process that had lost power arrived after its successor's session had started. The successor was rejected as a duplicate forever. A hello now names its node's process.
- Two ticks can be 2 ms apart, so "no event between two ticks" did not ensure that a delayed acknowledgment had left. The rule is now a whole period.
- A slow archiver is demoted for an hour, which kept the primary of an idle log awake for that long. The demotion now ends only with a new batch.

## Open

- An engine's lease is renewed for each log, and its primary gets a short tick every 50 ms. Those ticks share one round. One renewal for each connection needs a new rule for the holder's liveness check.
