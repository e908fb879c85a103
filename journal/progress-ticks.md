# Progress ticks, and what grows with 10,000 logs

## Results

The platform load with 10,000 logs, for 10-14 s on an otherwise idle 32-core virtual machine. Each row is one run. In the first two, a profiler started after 5-7 s and added epoch changes, but commits were refused from the first second on.

| Commit | Withheld cores | Refused | p50, ms | p99, ms | Epoch changes | Cores of the nodes | MiB |
|---|---|---|---|---|---|---|---|
| `895760f5` | 0.4 | 3.3 million | Refused | Refused | 1,736 | 16.0 | |
| Shortly before `427ec505` | 0.1 | 3.0 million | 1,443 | Refused | 1,824 | 17.4 | 566 |
| `d3f4771d` | 1.65 | 0 | 39 | 472 | 38 | 18.2 | 618 |

In the last run, the first three seconds had a p50 of 83-243 ms, while the idle replicas woke. The later ones had a p50 of 21-49 ms and a p99 of 69-151 ms. The aim of 8 ms is missed, and the 90 s of the target were not run.

## What grows

For one node, from counters in temporary builds. The last column is from a node of the hot log.

| Each second | 1,000 logs | 10,000 logs |
|---|---|---|
| Ticks | 630 | 5,800 |
| Of which control ticks | 100-450 | 800-2,300 |
| `LogProgress` | 1,200 | 10,500 |
| Feeds for a spare | 1,300 | 4,200 |
| Messages with only a commit index | 1,800 | 3,400 |
| Checkpoints | 50 | 450 |

Ticks and the control path take about a tenth of a core with 10,000 logs. The start takes 31 s instead of 7, and a node has 618 MiB instead of 333. Nearly every commit of a quiet log is a batch of its own, whose state is in no CPU cache.

## Changes

Unless a row says otherwise, it was measured with a quarter of the logs on 3 nodes and 8 shared cores, whose speed varied by a factor of two. Counts are therefore more reliable than times.

| Change | Effect by itself |
|---|---|
| Progress ticks for primaries too, and from 32 replicas on | With 250 replicas, 90-130 control ticks per second instead of over 500 |
| Replicas take turns with their control ticks | No more waves: 720-820 in each second instead of 300-2,000 |
| A new log waits 6 ms for each replica of the node for its placed pair, instead of 3 s | One node had become the primary of 1,700 of 2,500 logs. Now each has a third. |
| Feeds every 150 ms instead of 30, and a spare's acknowledgments after four feeds | Not measured alone. By calculation, half as many feeds. The p99 of the readers' lag is about 300 ms. |
| Ticks are preloaded, and an overdue one no longer ends two groups | About 100 instead of 170 million cycles per second, on a host that was also quieter |
| A small log reports its whole `StorageState` only after 16 bytes for each store | About 1,900 instead of 3,300 per second. A young log had reported after each eighth of its size, so the cost fell with its age. |
| Changing replicas share 5,000 ticks per second | Not measured alone. An overload had made every replica tick every 50 ms. |
| *Held batches*, and a client's longer interval | Only together with the two rows on ticks and states before them: the difference between the last two runs above |
| A second prefaulted region of the heap, from 1,000 replicas on | Not measured alone. It adds about 190 MiB. |

**A primary runs its policy only every 4 s**, so the other logs sample the disks and links for it. When one of them finds a symptom, all primaries of the node run control ticks for 2 s.
That took 5% of a handler in the last run above, so it now applies only up to 1,024 replicas. Beyond that, a log can leave a slow disk 4 s later. A stall or a lost node still wakes every member at once.

**Held batches.** Commits of one log share a batch only if they arrive in one round. A saturated node reads its sockets in slices, so its queues grew while its batches stayed as small as before, and an overload never ended.
With 400 active replicas, a primary whose commits take 5 ms more than twice its pair's latency now keeps its batch open until the previous ones are committed. Latency then lowers the number of batches:
by calculation, from 220,000 per second to 135,000 at 10 ms and to 79,000 at 50 ms. A client with 384 busy logs also sends only four times in each commit latency.

The simulator has too few replicas for either mechanism, so half of its seeds with many logs lower the two thresholds.

## A window for the shared latency lost

The guess was that a hot log's admission window shrinks behind the latency that other logs cause. `b839d8e4` let the window cover the node's mean latency, and `70b3954d` removed that.
With 190,000 commits/s and a hot log of 140,000/s on 7 cores, p50 was 100, 113 and 34 ms with it, and 46, 75 and 32 ms without. Nothing was refused in either.

## The first version, for followers

### Problem

With 10,000 logs the handlers [saturate](handler-cost.md). All figures here are of a quarter of that load, on 8 cores of a machine with a load average of 20-90 from other work:

    scripts/bench --tls --nodes 3 --racks 3 --logs 2500 --set node_budget=4GB --rate 87500 --clients 1 --duration 8s

Before the change, single runs had a p50 of 3.2 ms at 87,500/s and 3.9 ms at 150,000/s. At 175,000/s commits were refused. Later, the same 87,500/s gave 4.5-27 ms, so latency compares nothing below.

### What grew

| Cost | Measurement |
|---|---|
| Control ticks | 5,000 per second on a node, 10% of a handler. `LogProgress` comes in addition. |
| Ticks under overload | 12,000 per second, 15% of a handler. A follower that lags gets one every 50 ms, which adds to the overload. |
| Cache misses of the commit path | Preloading takes 20-23% of a handler, against 13% with 250 replicas on another machine. |
| Checkpoints | About 400 further runs of the control path per second. |
| Changes of `StorageState` after the start of the load | 19,000 in the first second, and 3,000 in the seventh. Their cause and cost were not measured. |

### Decision

A follower that only follows runs a *progress tick*: it renews its synchronization, checks its relay and sends `LogProgress`. It runs a control tick after at most one report interval for each 512 replicas
of the node, and at most after 4 s. Any change, a fault of its storage, 1 MiB of growth, or a period without growth forces a control tick. A primary and a log with an archive always run control ticks,
so the detection of slow disks and links keeps its period.

| On one node, per second | Without | With |
|---|---|---|
| Control ticks | 5,000-5,400 | 1,800-3,300, rarely more |
| Progress ticks, each about an eighth of a control tick | 0 | 1,800-3,200 |
| Million TSC cycles in ticks and the control path, typical second of each of three runs | 300, 410, 480 | 240, 290, 305 |
| Refused commits after `--signal KILL` | 0; 9,573 | 25,641; 0; 3,466 |

That is about 4% of a handler. It is not known to end the saturation. With progress ticks forced on for all nodes, 60 seeds of `rwal-simulate --many-logs` pass.

### What failed

- **The first version forced a control tick after each change of `StorageState`.** Those are so frequent that it saved little for 5 s. The tick now checks the storage itself.
- **That version did not prevent the collapse** at 175,000/s, where under 1% of a handler was in progress ticks. The final one was not run at that rate.
- **Huge pages for all growth of the heap** did not prevent it either, in two runs, and were not kept.
- **A longer report interval** was not built. It bounds the staleness of `is_synchronized`, and nodes with different intervals would see each other's relays as stalled.
