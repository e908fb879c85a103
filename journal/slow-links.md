# Slow links

## Problem

0.1 compared only disks. With a healthy spare, 40 ms of delay on the standby held p99 at 55-80 ms, 3% loss on the primary held it
near 200 ms, and a link with too little bandwidth refused commits.

## What is measured

| Signal | Finds | Misses |
|---|---|---|
| The minimum round trip of heartbeats | Delay, also between the standby and the spare, and on an idle log | A queue in the stream's own socket |
| A timestamp in each batch message, echoed without the follower's own time | A lack of bandwidth, also behind a proxy | Loss that fast retransmission hides |
| `TCP_INFO`: retransmissions minus reported duplicates | Loss | Anything behind a proxy |

The commit path gains 8 bytes per batch message, a field in the acknowledgment and two comparisons. The rest runs once per tick.
Each signal keeps the maximum of thirty intervals of 50 ms. A member is judged by its 13th highest interval, which two
retransmission timeouts cannot reach, and its replacement by its 4th highest, so that two bad links do not replace each other.

A starved or paused process delays batches too. Each node reports the worst lateness of its tick, and twice the sum of both is
subtracted from a stream's delay. The minimum round trip needs no such correction.

The threshold is two flushes plus four times the alternative's delay. Its floor of 5 ms is the one of slow disks, and is a constant:
without it, a cluster on tmpfs would switch over for 1 ms of queueing. The backoff of 5, 100 and 500 s puts the fourth trial at 605 s.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Loss shows in the stream's delay. | At 3,000/s the standby left after 2.35 s and the primary after 5.43 s. A busy stream recovers in a round trip, while each sparse client connection waits 200 ms. | `TCP_INFO`: 1.25 s and 0.94 s. |
| A fast link to the spare shows that the standby is at fault. | The spare gets only committed batches. Under a limit per connection it had 9 ms against the standby's 305 ms, and the wrong member left. | The primary first withholds the spare's batches for one such delay. Without more bandwidth the spare then stays at 250 ms. |
| A ratio suffices. | With congestion everywhere, a congested spare replaced the standby after each trial switchover. | A spare with a peak of 200 ms replaces nobody. |
| A standby is synchronized. | With 300 ms of queueing it learned of commits too late, and each gap restarted the proposal. No trial ever ran. | The role counts. |
| A trial needs a synchronized spare. | The spare fell behind during the backoff, and the primary was still there after 90 s. | While the spare's lag grows, the members swap roles. Commits never wait for a catch-up in a trial. |
| An epoch change works on a slow link. | At 62 kB/s one message outlasted the stream's timeout, on every attempt. | A message holds what the follower acknowledges in a tick, and the timeout doubles after each stream without progress. |

The field that names the next standby of a handover also broke every planned switchover for ten minutes: the successor was
told to be its own standby. The random simulation did not require a switchover to complete. `HealthTest` now does.

## Results

`benchmarks/run 'link-*' --rate 3000 --set log_budget=256MiB`, with an unoptimized build on 8 cores at a load average near 20.
No commit was refused, and each trial took one epoch. Times include the polling of `rwal status`.

| Fault | Member | Trials | Median, ms | Worst, ms |
|---|---|---|---|---|
| 20 ms of delay | primary | 2 | 1225 | 1274 |
| 20 ms of delay | standby | 2 | 1206 | 1216 |
| 3% loss | primary | 2 | 937 | 972 |
| 3% loss | standby | 2 | 1246 | 1343 |
| Half the bandwidth | primary | 3 | 1038 | 1279 |
| Half the bandwidth | standby | 3 | 1294 | 1619 |

In 25 s, a 20 ms round trip everywhere changed no epoch, and half the bandwidth everywhere changed two.

A limit on only what the primary sends does not show once it is a spare. That trial is never confirmed, so the backoff applies
although it helped. A fault between the clients and the primary alone is not measured.

## On separate machines

The [links](separate-machines.md) had round trips of 3-8 ms, and carried two to three times the load of 40,000/s. With half the bandwidth, the standby was
replaced in only two of eight trials. In the others the primary handed over to it, and over 110,000 commits were refused. A trace of the primary's
measurements showed why.

| Wrong guess | What happened | Change |
|---|---|---|
| A healthy link absorbs the probe. | The burst queued for 78-152 ms, more than a quarter of the standby's delay. The primary blamed its own link, stopped feeding the spare and waited 3 s. | A burst that drains in half the standby's delay does not count. |
| Only a probe can tell the members apart. | The relay's peak was 176-513 ms with a slow standby, and 12-19 ms with a slow primary. | A standby with two slow links leaves without a probe. |
| The minimum round trips show a full link. | They did so after 1.4 s or later, and one of six trials succeeded with that rule alone. | The rule stays for delay: in the simulator, 20 ms on top of 8 ms was below the ratio of four. |
| A link without a measured delay is fast. | The burst of a slow primary was still in transit at the decision, and the standby left first. | The decision waits for the measurement. |
| 20 s between the first two trials cost little. | After a wrong handover, commits were refused until the run ended. | 5 s. |
| A minimum retransmission timeout of 20 ms helps. | With 3% loss the standby was not replaced in its one trial. | Not kept. |

The first two changes were measured only together. These are all trials afterwards, in seconds until the new epoch. Each took one epoch and refused nothing.
Loss and the bandwidth limit applied to both directions.

| Fault | Primary | Standby |
|---|---|---|
| 20 ms of delay | 1.12, 1.06, and 1.08 on an idle log | 0.89, 1.01, 0.95 |
| 3% loss | 0.89, 0.85, 1.03 | 1.00, 0.84, 0.89 |
| Half the bandwidth | 1.48, 1.36, 1.41 | 0.83, 0.61, 0.63 |

After a delay, p99 returned to its earlier value. After the other faults it was mostly 25-70 ms, against 15-40 ms before. The replaced primary was the machine
nearest to the client, but that does not explain the rise after a standby's replacement. The backlog of a lack of bandwidth took up to 1.5 s more to drain.
