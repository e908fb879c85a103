# Shares per client

## Problem

Release 0.2 shared the primary per writer, so a client gained capacity by opening writers.

| Case | 0.2 |
|---|---|
| One client opens 40,000 writers | 11 epoch changes in 25 s, each for a slow disk |
| One client leaks 16,384 idle writers, and an engine opens 64 | 97% of the engine's commits are refused |
| 8,000 writers offer 60 MB/s to disks of 30 MB/s, and another client needs 0.3 MB/s | 98% of its commits are refused |

The first row had two causes. Each refused writer repeated its open every 10 ms, which saturated the primary's loop. That loop also timed
the flushes, so its own delay counted as the disk's.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is a client? | Certificate name, host, process id and a random token. Clients of 0.2 send no token. | The `Client` object: a process could create many |
| The limit of writers | At the limit, the largest client loses an idle writer | A fixed quota, which breaks a lone client that worked on 0.2 |
| Which writer is idle? | The clock algorithm, with the sequence number as its reference bit | An LRU list, which each run of commits would update |
| The notice of an eviction | `CommitsRefused` for the generation, which 0.2 understands | `WriterEnded`: a client could take it for the answer to an open in transit |
| Output of the intake | Start-time fair queueing among clients, then among writers | |
| Space of the intake | When it is full, drop the longest queues of the largest client | Static parts, which thousands of idle clients would shrink to a few KiB |
| Overdue commits | An index by refusal time | The scan of 0.2, which visited every queued run each 2 ms |
| Refused opens | Exponential backoff with jitter, up to 100 us for each writer of the connection, or 250 ms | A fixed maximum: at 250 ms, 23,000 writers still send 92,000 opens/s |
| Flush latency | Measured on the flush thread | |
| Backoff of replacements for a disk | Each node derives it from heartbeats | The backoff of link trials: a failed trial would delay the replacement of a bad disk by minutes |

Commits that do not wait still bypass the intake, and the commit path has no new work. The rejected options were not built.

## Results

One run each of `benchmarks/run CASE --duration=10 --set=log_budget=512MiB`, on 8 cores that were also compiling. The changes were measured only together.

| Case | Refused commits of the engine | Its p99 | Epoch changes | Commits/s of the other client |
|---|---|---|---|---|
| `excess-writers` | 0 | 8.9 ms | 0 | 15,200 |
| `leaked-writers` | 0 | 6.7 ms | 0 | Under 1 |
| `heavy-client` | 0 | 199 ms | 0 | 35,700 |

The light client's p50 beside the heavy one is 112 ms, well above the admission window's target of 20 ms. A trace of the window, in a run with a p50 of 87 ms, showed two causes:

- The window had taken a drain time of 20.4 ms for the disk's base latency, which is 0.5 ms. Its target is 20 ms plus twice that, so it held 1.6 MiB instead of 0.6.
  It did so when up to 1 MiB drained in over 20 ms, and at 30 MB/s that is transfer time. Only a shorter drain corrects it, and a saturated queue has none.
- 1.5 to 3.4 MiB were uncommitted, and drained in 50 to 140 ms. Light writers may exceed the window by its size, and while only the heavy client waits, its less busy writers count as light.

A sequenced commit waits for all earlier bytes, whatever its client's share. So about 20 ms are inherent, and the rest is not.
Two alternating runs of 8 s each, at a load average of 12 to 19:

| Change | p50, ms | p99, ms | Verdict |
|---|---|---|---|
| None | 82, 89 | 130, 152 | |
| Only the smallest window may raise the base latency | 28, 31 | 48, 172 | Kept. Below 13 MB/s even that window takes over 20 ms, so the error remains there. |
| Only light clients may exceed the window, not light writers | 48, 120 | 113, 436 | Rejected: a light writer would wait for the window beside a heavy one of its process. |
| Both | 20, 23 | 31, 126 | |

The kept change alone still had a p50 of 101 ms in a run of 20 s: one stall shrinks the window, and the next drain has the bytes of the larger one.
The diagnosis now needs four consecutive slow drains. Four runs of 20 s then had a p50 of 28 to 30 ms, and a p99 of 52 to 73 ms.

With flushes of 25 ms and 64 writers at 40,000 commits/s, the p50 is 93 ms, against 95 ms in 0.2. With flushes of 40 ms both refuse commits: 1,039 in a run of 6 s, and 67,131 in 0.2.
The probable cause is that light writers keep the window above its minimum, so that the latency is never diagnosed. That is not fixed.

Readers share their count per client, and on a congested path [their bandwidth](bugs/overload/known-41.md) too.
