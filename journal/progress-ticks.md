# Progress ticks, and what grows with 10,000 logs

## Problem

With 10,000 logs the handlers [saturate](handler-cost.md). All figures here are of a quarter of that load, on 8 cores of a machine with a load average of 20-90 from other work:

    scripts/bench --tls --nodes 3 --racks 3 --logs 2500 --set node_budget=4GB --rate 87500 --clients 1 --duration 8s

Before the change, single runs had a p50 of 3.2 ms at 87,500/s and 3.9 ms at 150,000/s. At 175,000/s commits were refused. Later, the same 87,500/s gave 4.5-27 ms, so latency compares nothing below.

## What grows

| Cost | Measurement |
|---|---|
| Control ticks | 5,000 per second on a node, 10% of a handler. `LogProgress` comes in addition. |
| Ticks under overload | 12,000 per second, 15% of a handler. A follower that lags gets one every 50 ms, which adds to the overload. |
| Cache misses of the commit path | Preloading takes 20-23% of a handler, against 13% with 250 replicas on another machine. |
| Checkpoints | About 400 further runs of the control path per second. |
| Changes of `StorageState` after the start of the load | 19,000 in the first second, and 3,000 in the seventh. Their cause and cost were not measured. |

## Decision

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

## What failed

- **The first version forced a control tick after each change of `StorageState`.** Those are so frequent that it saved little for 5 s. The tick now checks the storage itself.
- **That version did not prevent the collapse** at 175,000/s, where under 1% of a handler was in progress ticks. The final one was not run at that rate.
- **Huge pages for all growth of the heap** did not prevent it either, in two runs, and were not kept.
- **A longer report interval** was not built. It bounds the staleness of `is_synchronized`, and nodes with different intervals would see each other's relays as stalled.

## Open

The cost of each batch on three nodes remains the largest. On the busy machine, most runs also had 27-195 epoch changes without a fault, with and without progress ticks.
