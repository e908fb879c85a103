# Latency breakdown

Release 0.2 had only end-to-end figures and CPU profiles, and could not explain its p99.9.

## Design

| Option | Decision |
|---|---|
| Time stamps inside the frames | Rejected: it changes the wire format and the state machines, and the clocks of separate machines differ anyway |
| eBPF or uprobes | Rejected: they need privileges, and a uprobe costs microseconds |
| Each process appends events to a mapped file, and a script joins them by sequence and lsn | Kept. The probes are in the transport and the storage service, so the state machines still have no clock |

The first commit of a run has waited longest, so sampling runs would be biased. A commit is sampled by its sequence instead.
Tracing raised the nodes' CPU from 7.1-7.3 to 7.4-7.5 s per million.

## Release 0.2, before any change

Eight Zen 5 cores, engine shape, TLS, flush-only; single runs, in µs. The host was nearly quiet in both.

| Stage | 250,000/s: all | Slowest 1% | Slowest 0.1% | 40,000/s: all | Slowest 1% | Slowest 0.1% |
|---|---|---|---|---|---|---|
| submission | 147 | 365 | 218 | 93 | 356 | 397 |
| client_to_primary | 154 | 537 | 597 | 75 | 400 | 159 |
| sequencing | 16 | 46 | 40 | 7 | 27 | 18 |
| primary_to_standby | 129 | 278 | 172 | 115 | 463 | 401 |
| flush_wait | 303 | 538 | 1,218 | 293 | 798 | 2,029 |
| flush | 586 | 686 | 1,011 | 560 | 928 | 1,523 |
| flush_to_ack | 25 | 80 | 51 | 23 | 259 | 436 |
| standby_to_primary | 60 | 212 | 677 | 51 | 183 | 73 |
| confirmation | 47 | 108 | 199 | 32 | 117 | 282 |
| primary_to_client | 116 | 209 | 241 | 43 | 88 | 140 |
| callback | 9 | 13 | 15 | 2 | 8 | 7 |

At 250,000/s the primary's loop ran for 68% of the time, the standby's for 54% and the client's for 97%. Each waited for a core for about 1%.
At 40,000/s the primary's loop still ran for 52-59%, two thirds of it in the kernel: the number of messages sets its cost, not the bytes.

In profiles, the first touch of bytes that another core wrote is expensive. The same cipher took 4% of a core where its input was in the
cache (the primary), and 11% where it was not (the client's network thread).

## With libssl, before any change of the commit path

Three quiet alternating series on 8 cores; p99 in ms. `minimal` had 1.52-1.59.

| Commit | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| 539d3a0 | 2.38 | 2.08 | 1.91 |
| PostgreSQL beside it | 3.42 | 3.55 | 3.22 |
| 9ca8960 | 4.06 | 2.49 | 2.21 |
| PostgreSQL beside it | 3.21 | 3.24 | 3.38 |

OpenSSL 3.0 encrypts 3.2 GB/s here. On four machines the primary's loop was 80-88% busy, against 68-72% in 0.2. In the slowest 1%, the largest
stage on three of them was `primary_to_standby` (0.8-1.3 ms), and `flush_to_ack` grew from 33-73 to 310-660 µs: the standby's loop runs late.

From reading the code: a snapshot splits a group of appends into two flushes, so a commit can wait for four. Each scrub cycle opens the identity
file, which is a sync. Both fit the `flush_wait` of 1-2 ms in the slowest 0.1% at 40,000/s, but neither was isolated.

## Metrics for operators

`rwal_stage_latency_seconds` has the four stages that one node can time with its own clock. The stages between nodes need a common
clock, so only the trace has them. The metrics add two histogram samples for each batch and for each flush, and one clock reading for
each flush. That cost was not measured.
