# Moves that do not delay commits

Joins, drains and replacements [worked](catalog.md), but a drain raised the worst log's p99 from 6 to 61 ms, and its slowest commit took 262 ms. The targets are 6 and 100 ms.

## Causes and changes

| Cause | How it was found | Change |
|---|---|---|
| A spare counted as synchronized while it was up to a second behind. It then got a role, and commits waited for the rest of its copy. | Reading: the tolerance of `update_synchronization` is 1 s, which is 36 MB of the busiest log. | A catalog log's spare first becomes synchronized when it has the commit index of its sender's last message. |
| Each stream sent messages of 512 KiB as fast as its window allowed. Nothing bounded the sum on a node. | Reading | `CatchUpPacer` |
| A moved primary took three epoch changes instead of two. | Counting the causes in the nodes' logs | The source no longer retires at once. It leaves its role to `RoleBalancer` for 2 s. |
| Each change of the catalog, and each deletion, made every handler visit all logs. | Reading | The catalog's thread lists the changed entries and frees old catalogs. The launcher applies a few entries every 2 ms. |
| Each change made etcd decode all entries for each node, and held that node's epoch changes until it had also stored the catalog. | Reading | The head lists the changed logs, and swaps resume once the head is read. |
| A target's hello could precede its peer's new placement, and was rejected with a backoff. | 150 errors in one join | The hello is parked. |
| `rwal node drain --wait` listed all logs five times a second. | Reading | It polls 16 of the remaining logs. |

**The 497 epoch changes were planned ones,** not false alarms. A retiring primary's successor preferred the old spare, whose link had carried a stream, to the target. The target then
needed two more changes. Overload probably added the rest; that run's logs were not kept. A drain of 83 primaries and 83 standbys now takes exactly 249.

## The pacer

A stream may always send what its log grows by. Only the *backlog*, its smallest distance so far from the committed end, shrinks at a limited rate. So a copy ends for a log of any rate,
and a hot log needs no special case.

| Option | Verdict |
|---|---|
| A small window for each node | Its rate is the window divided by the round trip, so it would starve a distant site. Not built. |
| Feedback from the commit latency | On a virtual machine that latency mostly follows the host, so the rate would sit at its floor. The floor must already meet the drain's target. Not built. |
| The receiver reports each sender's share | Needs a field in each heartbeat. Not built. |
| **A fixed rate, `catch_up_rate`** | Chosen. Every node knows the moves from the catalog, so a sender divides the target's rate by their number. |

The 512 bytes that a batch counts for are an estimate. They were not tuned.

## Space

Targets were selected without regard to space. Each node now reports its budget and its primaries' held bytes to the controller. A target must keep a quarter of the log's size free, since a volume
refuses commits beyond that. Balancing also leaves a quarter of the node free. `rwal node drain` runs the controller's placer on a survey, so it also refuses a log that fits no single node.
New logs are still placed by count.

## Measurements

One run each of `benchmarks/run cluster-*` or of its tasks, on an otherwise idle 32-core virtual machine. In the runs that ended, nothing was refused and every commit was verified. **The p99 of 6 ms is missed during every move.**
The changes were not measured one by one.

### While every volume grows

The first runs had the pacer and the incremental catalog, and 32 moves for each target. No consumer checkpointed. The host withheld under 0.2 cores.

| Task | Result | p99 before, ms | p99 | Worst log's p99 | Slowest |
|---|---|---|---|---|---|
| Drain, before this work | 200 MB/s, 497 epoch changes | | 32 | 61 | 262 |
| Drain | 173 MB/s, 332 epoch changes | 6.4 | 23 | 32 | 74 |
| Add three nodes to nine | Last move after 17.2 s; the busiest node has 1.19 times the mean | 6.0 | 18 | 24 | 144 |
| A log becomes hot | No role moved | 4.8 | 7.1 | 8.8 | 30 |

A target's growth thread took 0.93 cores, to allocate pages of tmpfs. That load also does not retain 1.5 GB, but up to twice that by the task's end.
The cases now use `rwal bench --checkpoint-lag`, and `cluster-drain-growing` keeps the old load. **The next table is therefore not comparable with this one.**
A run that was to separate growth from copying had 10 to 15 withheld cores, and showed nothing.

### With lagging consumers

These tasks ran one after another on one cluster, with 1.8 GB held on each node and 16 moves for each target. Before the first, p99 was 5.1 ms. The worst log of each task was not recorded.

| Task | Result | Withheld cores | p99 of its seconds, ms | Slowest, ms |
|---|---|---|---|---|
| Drain | 233 MB/s | 0.4 | 19 in the first, then 7-12 | 40 |
| A node restarts after 2 s | Redundant after 2.1 s, and no replica moved | 0.1 | 6.3-9.7 after its return | 31 |
| A second node is lost for good | Redundant 14.1 s after `replacement_delay` | 1.4 | 8-20 | 46 |
| Create 20 logs, one at a time | 93 ms at the median, at most 106 ms | 0.6 | 7-8 | 15 |
| Create 1,000 logs | 1.2 s | 1.3 | 122 | 182 |

A busy node now spreads the creation of many replicas over a second.

**The hot log's spare never caught up after a restart.** The volume allowed one read of 256 KiB between two flushes. On three nodes that gave 140 MB/s, for a log of 195 MB/s.
A catch-up's reads are now three times the mean flush, up to 1 MiB. The spare then copied 260 MB/s, at which the sender's growing disk was about 98% busy. The p99 of all commits was 4-7 ms.

With that fix, at `0e0b4a05` and with at most 0.1 withheld cores:

| Task | Result |
|---|---|
| Add three nodes to nine | Last move after 19.9 s, 1.17 times the mean, 692 epoch changes. p99 6.9 ms (5.2 before), worst log 8.1 ms, slowest 69 ms. |
| Tournament: the hot log's primary restarts | Redundant after 10.9 s. The catalog changed 18 times, probably for balancing after the congestion. |
| Then the controller dies during a drain | The drain ended after 8.8 s. |
| Then the three nodes of a busy log are drained too | **Not finished** when the run's timeout ended it, about 45 s later. It probably waited for the hot log; see below. |

That timeout also lost the tournament's latencies and its verification. Without the hot log and at a tenth of the rate, on a busy machine, the last task took 11.5 s.

**A drain of one of the hot log's nodes lasts as long as that log's copy.** The task drains the nodes of the second busiest log, and does not exclude those that also hold the hot log.
Two runs on a busy machine repeated the last two tasks with such a shared node, at a tenth of the logs, the rates and `catch_up_rate`. The hot log grew by 20 MB/s and held about 280 MB.

| Disk bandwidth | All other moves had ended after | The hot log's move had ended after |
|---|---|---|
| 1,000 MB/s | 6 s | 17 s |
| 100 MB/s | 11 s | 19 s |

The status was polled every 2 s. The hot log's move started at once and kept its target, and no balancing followed it. A log as fast as `catch_up_rate` thus does catch up, at about that rate.
At full size the copy above reached only 260 MB/s, so it gains 65 MB/s on the log. The 2.8 GB of that run's lag of 12 s then need about 43 s, and the case's default lag of 22 s at least 66 s.
That fits the timeout, but it is an estimate: that run did not record which nodes it drained, and the small runs were limited by the pacer rather than the disk. Nothing was changed.
The next step is a run at full size that prints the remaining moves. Without the deliberate overlap, `benchmarks/run --scale 0.1 cluster-move-all-tournament` drained in 6.2 s; it has a lag of 3 s and the full `catch_up_rate`.

### What stands in the way

A drain among four nodes on 8 cores, at 40,000 commits/s, added 0.8 cores to 4.4: 0.25 in etcd, 0.2 in the background loops and 0.2 for growth. The handlers' CPU time did not rise, but p99 went from 3 to 8 ms.
A scheduler trace showed handlers waiting for 0.28 cores in waits of over 0.5 ms, and about half of all such waits were behind another handler. So on one machine that is two thirds busy, any added work stacks threads.
Whether the 6 ms hold when each node has its own machine was not measured. A planned epoch change also stops its log for 8-20 ms, and a moved primary needs two.

## On call

**Dashboard.** Grafana is in no registry of the development machine. Each panel's query ran against Prometheus 2.42 while 200 logs on six nodes had a slow disk, a drain and a kill, and the results were plotted in the dashboard's layout.
Grafana's own rendering remains unchecked.

- The first row described only the initial log, so it showed a healthy cluster while created logs were down. It now counts all logs, and the initial log's panels come last.
- `topk` in a range query drew dozens of broken lines. The slowest logs are now selected once for the whole range, and links are shown by node.
- The plot showed 10 to 25 logs as not writable throughout. That was a false report after control ticks had become rare, and has been fixed.

**Package.** Three Debian 12 machines under QEMU's software emulation ran the steps of the deployment guide for three machines, with smaller budgets and the package of a Clang build.
The unit started, reloaded, restarted after SIGKILL, stopped cleanly, stayed down after an invalid configuration, and stopped on removal. Commits continued, and the data remained.
`rwal status` often timed out there with its default timeout, probably because of emulated TLS handshakes. Twelve machines were not run under systemd.
