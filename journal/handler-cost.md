# Where the time goes under the platform load

    scripts/bench --tls --nodes 12 --racks 3 --logs 1000 --set node_budget=4GB --rate 350000 --hot-log-rate 250000 --clients 4 --duration 10s

## Current state

Two runs of `benchmarks/run platform`, 90 s each, at `170bbd71`, on an otherwise idle 32-core virtual machine (AMD EPYC, family 25). Nothing was refused, and no epoch changed. [A third](measurements-0.5.md#many-logs) lost 10 cores to the host, and was overloaded.
**Without steal, p50 is 3.05 ms, p99 4.82 and the worst log's p99 5.41, on 16.9 cores. The targets of 5 ms and 16 cores are missed.** The limit is about 1.8 ms, which is two flush periods.
With 0.92 withheld cores, those latencies were 3.59, 9.11 and 10.0 ms.

A cell has the mean in ms, and then the upper bounds of the histogram's buckets for half, 90% and 99%. The run without steal had 185,000 batches and 16,300 flushes per second.

| Phase | No steal | Its three busiest nodes | 0.92 withheld cores | Limit |
|---|---|---|---|---|
| Arrival at the primary to its batch | 0.00; 0.02, 0.02, 0.02 | The same | The same | 0 |
| Batch to its commit, of which each member spends the next three rows | 1.81; 2, 4, 4 | 2.09; 4, 4, 4 | 2.17; 2, 4, 8 | 1.8 |
| Oldest command to the start of a flush | 0.59; 1, 1, 2 | 0.80; 1, 2, 2 | 0.61; 1, 1, 2 | 0.9 |
| Flush | 0.78; 1, 2, 2 | 1.04; 2, 2, 2 | 0.83; 1, 2, 2 | 0.9 |
| End of the flush to the handler | 0.07; 0.06, 0.25, 0.5 | 0.08; 0.06, 0.25, 0.5 | 0.12; 0.12, 0.25, 2 | 0 |

The rest of p50, about 1.2 ms, is in the client and on the way to and from the primary. The generator's own delay had a p50 of 0.13 ms and a p99 of 0.36, or 1.16 with steal.
The threads' times are from `schedstat`. They include the opening of the logs and the final verification, and are divided by 90 s.

| Threads | Cores | Waiting for a core | Cores, with steal | Waiting |
|---|---|---|---|---|
| The 12 handlers | 10.08 | 0.10 | 9.76 | 0.44 |
| Other loops, partly at `SCHED_IDLE` | 4.29 | 2.61 | 4.15 | 4.92 |
| The volumes' flushes | 2.47 | 0.29 | 2.49 | 0.34 |
| The clients' network threads, for writers and readers | 4.92 | 1.01 | 4.85 | 1.96 |
| The generators | 1.28 | 0.22 | 1.31 | 0.26 |
| The benchmark's other threads | 0.55 | 0.41 | 0.58 | 0.76 |

**The last commits.** Without steal, the worst log was `log-552`, not the hot `log-480`. The p50 of each second was 2.9-3.2 ms. Four seconds had a p99 over 6 ms: the first, and seconds 44, 59 and 81, in which the host withheld nothing.
Their cause was not traced. With steal, the worst log was `log-639`, and the worst seconds were 0, 38, 81 and 1, with 1.1-3.0 withheld cores. The p99 of each second without steal, in ms:

    10.5 5.9 5.1 5.4 4.6 5.4 4.8 4.8 4.6 4.9 5.0 5.0 4.9 5.4 4.8 4.9 4.9 4.7 4.8 5.3 4.6 5.5 4.7 4.6 5.2 4.7 4.9 5.0 4.6 4.9
    4.8 4.8 4.8 4.6 4.6 4.7 4.6 4.9 4.6 4.9 4.8 4.8 4.8 4.8 14.2 4.5 4.7 4.5 4.6 4.5 4.4 4.5 4.5 4.5 4.8 4.8 4.5 4.5 4.6 12.7
    4.6 4.8 4.6 4.9 4.7 4.6 4.6 4.5 4.5 4.5 4.8 4.5 4.6 4.6 4.6 4.5 4.4 4.4 4.6 4.5 4.9 12.8 4.4 4.4 5.4 4.5 4.8 5.2 5.0 4.6

## At `d3f4771d`

One run of 16 s at `d3f4771d`, on an otherwise idle 32-core virtual machine (AMD EPYC, family 25) with a Clang unity build. The host withheld 0.24 cores. Nothing was refused, every commit was verified, and no epoch changed.
**The targets of 5 ms and 16 cores are missed:** p50 was 3.65 ms, p99 8.7 ms and the worst log's p99 9.6 ms, and the nodes took 17.0 cores. The limit is about 1.8 ms, which is two flush periods.
In a run shortly before `427ec505`, with about 0.04 withheld cores, the p99 of single seconds was 6.6-7.1 ms and their p50 4.0.

The phases are from the histograms of all nodes, so each percentile is the upper bound of a bucket. There were 190,000 batches per second.

| Phase | Mean, ms | Half | 90% | 99% | Mean before | Limit |
|---|---|---|---|---|---|---|
| Arrival at the primary to its batch | 0.00 | 0.02 | 0.02 | 0.02 | 0.00 | 0 |
| Batch to its commit, of which each member spends the next three rows | 2.16 | 2 | 4 | 8 | 3.10 | 1.8 |
| Oldest command to the start of a flush | 0.61 | 1 | 1 | 2 | 0.62 | 0.9 |
| Flush | 0.82 | 1 | 2 | 2 | 0.88 | 0.9 |
| End of the flush to the handler | 0.13 | 0.12 | 0.25 | 2 | 0.21 | 0 |

The rest of p50, about 1.5 ms, is in the client and on the way to and from the primary.

| Threads | Cores | Waiting for a core |
|---|---|---|
| The 12 handlers | 10.1 | 0.6 |
| Other loops | 4.1 | 3.4 |
| The volume's flushes and reads | 2.6 | 0.4 |
| The benchmark's clients | 6.7 | 1.2 |

Each column below is one profile of the handlers, over 3 s. The time in rwal's code is divided by the names of its functions. In the first, the profiler's start caused epoch changes, which overstates the control path.

| Part of a handler, % | `895760f5` | `d3f4771d` |
|---|---|---|
| Kernel | 28.2 | 34.0 |
| TLS | 12.1 | 12.3 |
| [Preloading](cache-misses.md) | 13.5 | 13.9 |
| Channels, sockets and codecs | 11.9 | 13.4 |
| libc, mostly copies | 8.6 | 5.4 |
| [Control path](progress-ticks.md), heartbeats and unclassified functions | 7.9 | 4.6 |
| Local log and batches | 6.2 | 5.5 |
| Writers, streams and routing | 5.6 | 6.3 |
| [Allocator](batch-arena.md) | 3.9 | 2.7 |

**The last commits** wait for a core or for a long round, not for more work: the hand-off after a flush takes 0.13 ms on average, but 1-2 ms at its 99th percentile. The worst log's p99 is only 10% above that of all logs.

**What stands in the way.** The handlers are still 84% busy. They spend each saving on more and shorter rounds, so their cores do not fall, and nearly half of their time is socket calls and TLS.
What a replica decides is about a quarter, or 14 µs for a batch on its three nodes, and half of that is cache misses. [No single part of it](cache-misses.md#a-second-attempt) is worth more than about 1% of a handler.

**With 10,000 logs the load is sustained**, at a p50 of 20-50 ms. See [what grows](progress-ticks.md#what-grows). 1,000 idle logs took 0.40 cores in one run of 8 s.

## At `add5361d`

Runs of 9 s on an otherwise idle 32-core virtual machine (AMD EPYC, family 25), with Clang unity builds. All confirmed commits were verified, and no epoch changed.
**The p99 of 5 ms is missed.** The limit is about 1.8 ms, which is two flush periods. Latency follows the CPU time that the host withholds, so compare only rows with little of it.

| Commit | Load | Withheld cores | p50, ms | p99, ms | Worst log's p99, ms | Cores of the nodes |
|---|---|---|---|---|---|---|
| Before `569cd785` | Whole, on a fresh machine | 0.4 | 6.9 | 1,040 | 1,283 | 18.6 |
| Before `569cd785` | Whole, four runs | 0.2-0.3 | 5.6-6.2 | 11.6-15.1 | 13.3-21.8 | 18.4-18.6 |
| `add5361d` | Whole, two runs, one of 14 s | 3.8, 4.2 | 8.6, 8.6 | 46, 23 | 64, 32 | 15.9, 15.3 |
| `add5361d` | Whole, one network thread for each client | 1.4 | 6.4 | 18 | 20 | 16.2 |
| Before `569cd785` | Without the hot log | 0.1 | 3.7 | 6.3 | 7.4 | 16.2 |
| `add5361d` | Without the hot log | 0.1 | 3.2 | 5.6 | 5.9 | 14.9 |
| `add5361d` | 32 logs on 3 nodes, 250,000/s | 0 | 3.0 | 5.3 | 5.6 | 5.0 |

The rows before `569cd785` have that change, on a slightly older base. The phases are from the histograms of all nodes, so each percentile is the upper bound of a bucket.
They are of the best whole run, with 175,000 batches per second, and of the last run without the hot log, with 180,000.

| Phase | Mean, ms | Half | 90% | 99% | Mean without the hot log | Limit |
|---|---|---|---|---|---|---|
| Arrival at the primary to its batch | 0.00 | 0.02 | 0.02 | 0.02 | 0.00 | 0 |
| Batch to its commit, of which each member spends the next three rows | 3.10 | 4 | 8 | 8 | 2.02 | 1.8 |
| Oldest command to the start of a flush | 0.62 | 1 | 2 | 4 | 0.55 | 0.9 |
| Flush | 0.88 | 1 | 2 | 4 | 0.73 | 0.9 |
| End of the flush to the handler | 0.21 | 0.25 | 0.5 | 2 | 0.09 | 0 |

The rest of p50, about 2.5 and 1.2 ms, is in the client and on the way to and from the primary.

| Threads, in those two runs | Cores | Waiting for a core | Cores without the hot log | Waiting for a core |
|---|---|---|---|---|
| The 12 handlers | 10.2 | 0.6 | 10.0 | 0.0 |
| Other loops | 5.4 | 3.2 | 2.4 | 1.6 |
| Flush threads | 2.6 | 0.5 | 2.3 | 0.4 |
| The benchmark's clients | 5.9 | 1.9 | 5.4 | 1.1 |

A handler spends 42% of its time in rwal's code, 34% in the kernel, 11% in TLS, 6% in libc and 3% in the allocator. rwal's share includes 13% for [preloading](cache-misses.md).
That is 24 µs for a batch on its three nodes, against 42 µs in the first table below. The aim of a third is missed.

**What stands in the way.** The handlers are still over 80% busy, and a commit passes three of their rounds. About half of a round is socket calls and TLS.
The hot log adds 3 cores in other loops, and threads then wait for cores. With it, the worst log was usually another log; its placement was not recorded.
With 32 logs the disk decides: a flush takes 1.05 ms, and a batch waits 0.96 ms for it.

**With 10,000 logs the load was not sustained.** In one run of `add5361d`, 1.0 of 5.4 million commits were refused. The p50 of single seconds peaked at 750 ms, and was 70-130 ms in the last five.
The nodes took 17.8 cores and at most 568 MiB each, and starting the cluster with its logs and clients took 27 s. Two costs grow. Nearly every commit of a quiet log is a batch, a feed and a message to its reader of its own.
Each replica also has two control ticks per second, which makes 5,000 for a node instead of 500. The next step is a cheap tick that only reports positions.

## The first measurements

**`9517d8e` is the first commit that ran this load**, with every commit verified. It confirmed 410,000-480,000 of 600,000 commits/s.
The figures below are from an otherwise idle 32-core virtual machine, with Clang unity builds. They are runs of 10 s, not the 90 s of the target, so the volumes were still growing.
**The targets are missed:** commits were refused, p99 is far above 5 ms, and the nodes take 20 cores instead of 16. Memory meets its aim, at 330 MiB for a node.

### The table

With `fc19c4e`, and flushes of at most 1 MiB. One run: 520,000 commits/s, p50 12.9 ms, no epoch change. The limit is a p99 of about 1.8 ms, which is two flush periods.
The phases are from the histograms of all nodes, so each percentile is the upper bound of a bucket. A batch has 4.0 commits on average, and the median one has 1.

| Phase | Mean, ms | Half | 90% | 99% | Limit |
|---|---|---|---|---|---|
| Arrival at the primary to its batch | 0.63 | 0.02 | 0.02 | 0.02 | 0 |
| Batch to its commit, of which each member spends the next three rows | 5.2 | 8 | 16 | 32 | 1.8 |
| Oldest command to the start of a flush | 0.75 | 1 | 2 | 4 | 0.9 |
| Flush | 1.06 | 1 | 2 | 4 | 0.9 |
| End of the flush to the handler | 0.27 | 0.25 | 1 | 2 | 0 |

| Threads | Cores |
|---|---|
| The 12 handlers | About 11 |
| The 12 flush threads, with the disk model | 3.1 |
| Loops for the sockets of spares and readers | 2.2 |
| Growth of the volumes | 1.1 |
| All of the nodes | 20 |
| The benchmark's clients | 6 |

| Part of a handler's time | Share |
|---|---|
| rwal's code | 53% |
| Kernel | 26% |
| TLS | 9% |
| libc, mostly copies | 6% |
| Allocator | 4% |

The handlers compute, and almost never wait. A commit passes four of their rounds, and waits for the rest of a round each time. The last commits were those of the hot log,
which waited for an lsn until they were refused.

No function of rwal has more than 2.3%. The largest are those that first touch a replica or a table: a replica is 28 KB, and a batch visits its three replicas about eight times.

### What was tried

The hot log hides the handlers' cost, so most rows omit it: 350,000 commits/s, none refused. Each value is one run. Only the rows of one series are comparable.

| Series | Variant | p50, ms | p99, ms | Cores of the nodes |
|---|---|---|---|---|
| 1 | `57e1d01` without its prefetching | 7.9 | 16.9 | 19.5 |
| 1 | Prefetch the hot members of a replica when its group begins | 8.5 | 20.7 | 19.3 |
| 1 | The same, with each handler pinned to its own core | 5.5 | 10.3 | 19.7 |
| 2 | Feed spares every 5 ms | 6.7, 6.6 | 14.2, 13.4 | 19.4, 19.7 |
| 2 | Feed them every 30 ms (`NodeLoad`) | 5.9, 5.6 | 16.3, 10.7 | 19.5, 19.6 |
| 2 | The same, with 288 MiB of the heap in huge pages instead of 96 | 6.7 | 15.5 | 19.6 |

- **Cores do not show a gain.** A handler with less work for each batch runs more and shorter rounds, and spends the difference on system calls. Only latency shows it.
- **Lookups** (`57e1d01`). Flat hash tables, streams that know their connection, a sample of the messages for the failure detector, and eviction in turns. They were not timed alone.
  In the profile of a busy machine, `PeerTable::record_message` fell from 4.1% to 2.2%, and `ClientTable::find_connection` from 2.0% to 0.6%.
- **Prefetching gave nothing.** It was added in `57e1d01` and removed in `fc19c4e`. The guess was that the misses are in the replica's own object. They are also in map nodes, batches and channels.
- **The feed interval** saves about 1 ms of p50, and its effect on p99 is within the noise. The p99 of the readers' lag rises from 17 to 40 ms. The guess was a third of the handler's time,
  because three of the eight visits are for the spare. But the spare still handles each batch.
- **Pinning** gave the most. It is not in the product, because a node does not know which cores other processes use.
- A coalescing interval of 1 ms at the clients changed nothing: p50 12.5 against 13.0 ms, with the hot log.

### The hot log

The whole load confirmed 573,000-581,000 commits/s before `d4556a8`, and 513,000-525,000 after it. That commit lowered the bound of a flush from 1.5 to 1 MiB, of which a large log is sure to get only half.
On a busy machine, with 3 nodes, 250 logs at 70,000 commits/s and the hot log at 250,000:

| Bound | p50, ms | Refused |
|---|---|---|
| 1 MiB | 23.5, 27.3, 9.5 | 0, 22,798, 0 |
| 1.5 MiB | 5.9 | 0 |
| 2 MiB | 6.7, 6.9, 7.9 | 0, 0, 0 |

The bound is now 2 MiB. The runs above with 12 nodes precede that change. The first run on a fresh machine confirmed only 451,000-457,000/s, while growing the volumes took 3.4-3.9 cores instead of 1.

### The whole 90 s

`cacfcf7` in the release build, three runs on a fresh machine. All confirmed commits were verified, and no epoch changed.

| Run | Refused of 54.0 million | p50, ms | p99, ms | Worst log's p99, ms | Slowest, ms | Cores of the nodes | Withheld by the host, CPU s |
|---|---|---|---|---|---|---|---|
| 1 | 2.31 million | 14.7 | Refused | Refused | Refused | 19.9 | 38 |
| 2 | 0 | 9.2 | 116 | 357 | 1,124 | 20.0 | 10 |
| 3 | 0 | 10.1 | 109 | 221 | 428 | 19.9 | 20 |

The first run confirmed 499,000-578,000/s for 50 s, and kept up afterwards. That fits the volumes' growth into memory that the machine had never touched, but it was not measured.
The clients took 5.6-6.2 cores. The last column covers the three smaller cases of each run too.

A separate finding has no known cause yet: one client that spreads 250,000/s evenly over 100 new logs on 3 nodes had a p99 of 1.4-3.7 s in runs of 6 s (`benchmarks/run binding-java`).
That was with flushes of 1 MiB, and while the volumes grew.

### What stood in the way

Twelve handlers are saturated by about 130,000 batches per second (the commit rate divided by 4.0), at roughly 80 µs for a batch on its three nodes. The model of this load assumed 2 µs for each node. A p99 of 5 ms needs about half of today's cost.
No single function can give that. It needs a compact commit path, with the state of a replica's streams, writers and channels in a few adjacent cache lines, and one message for the batches of all logs
between two nodes. More handler threads would not help on 32 cores, of which 26 are busy.
