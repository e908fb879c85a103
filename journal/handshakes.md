# Recovery with many handshakes

## Problem

In 0.2, recovery with TLS needed more CPU time than normal work. A switchover with 2,000 connections refused 48,000 commits. Nodes with a CPU
quota never reconnected after a pause, because each attempt was replaced before its handshake finished.

The measured machines have 8 AMD EPYC cores and OpenSSL 3.0.19. Their OpenSSL policy lists P-384 first, and `openssl speed` gives 1 ms for each of its
two operations per side, against 0.04 ms for X25519. A handshake takes 3 to 4 ms on each side. All figures use that policy.

## Clients after a change of primary

All processes share the 8 cores. Each row adds to the previous one, and is a single run.

| Change | Refused in `tls-switchover` | Slowest commit, ms |
|---|---|---|
| The node queues handshakes for its handshake threads, and a client thread starts 24 at a time | 1,462 | 3,013 |
| A client with more than that waiting runs them on handshake threads too | 0 | 1,311 |

In the first row the client's two network threads were 90% busy with the key exchange, and the node's four handshake threads under 50%.

| Rejected | Why |
|---|---|
| Four network threads in `rwal bench` | It refused nothing, and its slowest commit took 1,011 ms. But it helps no other client. |
| Prefer X25519 within the policy | The order of `Groups` is the operator's choice, for example of a post-quantum group. |
| Session resumption | It repeats the key exchange, needs a ticket key on all nodes, and skips the check of the certificate. Not built. |
| Connect to the standby in advance | It doubles the connections, and does not help if the spare takes over. Not built. |

## The engine's gap

The first guess was that the engine's handshake waited behind the fleet's. But the gap was as long without TLS, and the standby's log showed that it
saw the end of the killed primary's connection 140 to 210 ms late. Linux closes a dead process's descriptors from the highest number
down, and the connections to peers were the oldest. A node now moves them above `max_connections`.

| Gap of the engine, ms | Before | After |
|---|---|---|
| Alone, TLS | 24 | 30 |
| Beside 10,000 connections without TLS | 152 | 26 |
| Beside 10,000 connections with TLS | 251 | 45 |

The preference for the addresses of named writers has no effect in these runs, where all clients share one address. Only unit tests cover it.

## Connections between nodes

The simulator gives each node 1.25 times the CPU time and bandwidth that the busiest one uses, and charges 200 frames for one side of a handshake, about 0.3 s.
Two nodes pause for 1 s.

| Change, cumulative | Result |
|---|---|
| A pending handshake is not replaced, and replacements back off from 2 T to 32 T | The stream's own timeout of 2 T still replaced its pending handshake, without end. |
| That timeout waits for the handshake | Commits resumed, but with five nodes not always within 5 s. A pause cost each pair of nodes six handshakes, and some of them twice. |
| Connections stay while the peer's host acknowledges them, and the primary's own pause does not count against a stream | Commits resume within 5 s in all seeds. |

One failure was the simulator's: a partly received message did not count as progress, so a reader never finished a large one.

With three and with five nodes, 150 seeds of random faults each returned to their load. The check fails when the network hides progress from
the nodes, which restores the policy of 0.2, and with 30% of the needed capacity.

The simulator had three bandwidth models, and its slow-link tests gave each connection its own limit. One model remains, in which connections share a link
segment by segment. With it and parallel connections, the stream's timeout closed a spare's stream four times in 3 s, each time during a message.
The gaps in its measurements made a successful trial count as failed, so the next slow standby stayed and 198 commits were not confirmed. Sent bytes of a backlog now restart that timeout.

## Results

`benchmarks/run CASE` on one idle machine. The first two cases ran three times, with `--set=log_budget=1GB` and a `--duration` of 6 and 15 s, and the others once.

| Case | Figure | Required | Measured |
|---|---|---|---|
| `tls-switchover` | Refused commits | 0 | 0, 0, 0 |
| `tls-failover` | The engine's gap alone, ms | | 35, 35, 27 |
| `tls-failover` | Its gap beside the fleet, ms | At most twice that | 50, 61, 47 |
| `tls-failover` | CPU time of the handshakes of both sides, divided by 8 cores, s | | 9.9, 9.8, 9.6 |
| `tls-failover` | Longest wait for a connection, s | At most twice that | 7.4, 6.8, 6.1 |
| `tls-failover` | Statuses that were not writable, from 1 s after the kill | 0 | 0, 0, 0 |
| `tls-cpu-quota` | Time until commits resume with three nodes, ms | 5,000 | 63 |
| `tls-cpu-quota` | The same with five nodes, ms | 5,000 | 49 |
| `excess-writers` | Epoch changes | 0 | 0 |
| `leaked-writers` | Refused commits of the engine | 0 | 0 |
| `heavy-client` | Refused commits of the light client | 0 | 0 |
| `slow-read` | Use of 10 Mbit/s | 70% | 86% |
| `slow-read` | Use of 1 Mbit/s | 70% | 75% |
| `etcd-restore` | Time until a failover has completed, s | 15 | 3.3 |
| `etcd-restarts` | Gap without authentication, ms | | 301 |
| `etcd-restarts` | Gap with authentication, ms | The same | 332 |
| `client-certificate-expiry` | Time until status warns, s | | 0.3 |
| `etcd-certificate` | Time until status warns, s | | 2.6 |

A writer reconnects at its next commit, and the fleet's load is uneven, so 92 to 95% of its connections returned within these runs.
Three more runs of `etcd-restarts` gave 750, 325 and 299 ms without authentication, and 298, 364 and 449 ms with it. etcd denied no request in any run.

The changed order of events exposed a reader's fault in a simulator test. It counted a healthy standby that it had left for the spare as failed.
When the spare fell behind, it read from the primary for 5 s and filled that link. It now returns to the standby.

## All connections at once

The fleet of `tls-failover` now uses `--round-robin`, so every writer needs its connection within a second, and the case waits for all of them.
Compilers shared the machine in these runs. The limit is twice the handshakes' CPU time, divided by 8 cores.

| Build | Load average | Gap alone, ms | Gap beside the fleet, ms | Handshakes, CPU s | All reconnected, s | Limit, s |
|---|---|---|---|---|---|---|
| Before | 20 | 34 | 65 | 55 | 26.4 | 13.6 |
| Before | 18 | 43 | 108 | 82 | 43.6 | 20.6 |
| Before | 20 | 51 | 103 | 107 | 51.7 | 26.8 |
| Before | 37 | | | 115 on the node alone | Not in 300 | |
| Unread bytes count as progress | 14 | 27 | 52 | 77 | 18.8 | 19.2 |
| Unread bytes count as progress | 15 | 36 | 82 | 89 | 22.2 | 22.2 |

The third run also refused 4,259 commits of the engine. In the fourth, the client kept closing connections, and had 389 after 210 s.
Its receive timeout ignored answers that its loop had not read yet. That is fixed, but the later runs had less load, so they do not prove that it was the only cause.
A primary that needs over 1 s to answer also loses its connections, and pays a handshake for each.
