# Selecting the pair

## Problem

`FailoverPolicy` of 0.4 had nine `propose_*` functions with implicit priorities, and five backoff objects. The text of a cause was the key of its timer, and a pending proposal hid all later ones.
To tell which member had a slow link, the primary withheld a spare's batches and then sent them in a burst. With hundreds of logs on that link, the burst measures nothing and harms all of them.

## Design

| File | Decides |
|---|---|
| `diagnosis.cpp` | Which symptoms the current view has. It has no state, and every node finds the same symptoms of the members. |
| `symptom.cpp` | How long each kind must last |
| `slowness.cpp` | The commit latency of a pair, and whether a difference exceeds the noise |
| `pair_ranking.cpp` | The best pair for a query: by availability, then latency, then role and placement |
| `symptom_backoff.cpp` | How the delay grows while changes only move a symptom |

The most severe symptom that has a remedy and is due starts the change. Each node keeps the backoff from its own observations, so the heartbeat no longer carries a trial.

It is not shorter. These files and the view had 1,365 lines against 1,148, and have about 1,650 with the judgment of saturated links. That includes new features: the placement, the return to the preferred pair, pauses and overload.
One cost function could not replace the table. The existing tests fix a different requirement and delay for a stall, a lack of space and a shutdown, and each had its reason in a bug.

## Links without a probe

The relay from the standby to the spare carries the same bytes as the link between the members. If it is fast, the standby and the spare are a measured, faster pair. If it is slow too,
the standby is the common node, and the primary takes the spare. An idle link loses a tie against a measured one. All simulated link tests pass without the probe, also with three other seed offsets.
The rule has not run on separate machines, where the probe was tuned.

The logs of a node see one slow link together. Their delays differ by up to 3 s, so those that remain stay once the first have relieved the link.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A symptom exists only while it has a remedy. | After a replacement the old member catches up, so there is no remedy for seconds, and the backoff would end. | The backoff counts from the onset. Only the first delay needs a remedy throughout. |
| A slow relay always blames the standby. | While the spare lags, the relay's delay is its own catch-up queue, of 0.5-1 s. No second change followed a first one that had not helped. | If the primary's link is full and the spare lags, the members exchange their roles, as in 0.4. |
| A primary with a full file system can keep its role until it refuses commits. | That fixed handover-5 and brought back handover-4: 187 of 480 commits were refused during the takeover's delay. | The standby keeps feeding a spare that has lost only the primary, so the early takeover needs no catch-up. |
| Subtracting the delay of ticks removes overload from a link's delay. | Rounds are bounded, so ticks stay on time while sockets queue. An overloaded platform changed 590 epochs in 8 s: 285 for links, 61 for acknowledgments and 103 in the wake of those. | A node reports that a network thread is over two thirds busy, and its queues then are no evidence. The next run had 57. Both were single runs on a busy machine. On an idle one, six saturated runs with a failed node had no further change. |

The last change has a cost. A node of the platform is usually that busy, so a lack of bandwidth is found only once it has lowered the load. Delay and packet loss are still found.
A node whose flush thread gets no core still looks like a disk that stalls repeatedly: at a load average of 77, one node lost its 175 roles for that.

## Overload must not change epochs

Six nodes with 3,000 logs on three cores, offered 200,000 commits/s for 15 s. One run each, on a busy machine.

| Timeouts of streams and epoch changes | Epoch changes | Streams reconnected | Confirmed per second |
|---|---|---|---|
| Fixed | 485 | 2,829 | 27,000 |
| 16 times as long while the link's measured delay is over 50 ms | 502 | 1,869 | 22,000 |
| The same while acknowledgments of other logs arrive | 3,853 | 4,104 | 11,000 |
| The same while a node is overloaded and TCP acknowledges the socket | 8 | 0 | 45,000 |

A stream that waits behind other logs timed out, and its reconnection sent the batches again. A synchronization timed out, and left its log fenced for another attempt.
Both guesses in the middle need acknowledgments, and many simultaneous epoch changes delay exactly those. Even the creation of the logs had 1,200 such timeouts.
TCP's acknowledgments do not depend on the peer's handler, and still show a dead socket. The run left 220,000 outcomes unknown, because the windows of 3,000 logs add up to more than a timeout.

## Slowness that the load explains

On separate machines, a queue of 7.8 ms moved 85 logs 7 s after a restart, and the growth of a volume counted as a slow disk. A queue below 30 ms, and any queue or slow disk in the first 10 s
after a restart, must now last for 30 s. A longer delay for all symptoms would have kept commits on a link with real loss for that long. This has not run on separate machines yet.

The backoff for links counts from the last change again, as in 0.4. Counted from the onset, a congestion that recurred soon and was short never caused another trial.

## Faults of 0.4

| Fault | Cause | Fix | Result, one run each |
|---|---|---|---|
| A pause of 0.8 s stopped commits for 13 s. | The attempt with a lagging spare continued. | A candidate abandons a standby that lacks four times as much as another node. | A gap of 964 ms; 732 ms after a restart |
| A standby that stalled for 150 ms in each second stayed. | No single stall reached `failure_timeout`. | Recurring stalls count as flush time. Recurring pauses are a symptom. | Replaced; p99 2 ms |
| Flushes of 150 ms confirmed 2,000 of 5,000 commits/s. | The admission window took at most 100 ms for latency. | The limit adds the pair's measured flushes and round trip. Without any limit, a lack of bandwidth would double its own queue. | 4,985 commits/s |
| A late etcd was not reported. | A check either passed or timed out. | `etcd_slow` after two checks of 500 ms | Simulated only |

## A second attempt at one rule

A slow disk, recurring stalls and recurring pauses are now one term of the estimate, `estimate_node_delay`, and one check moves a log for all three. The node measures its own pauses, as it does its stalls.
The backoff keeps one state for each kind of symptom instead of each node, and 17 kinds became 14. Every existing test of the policy passes unchanged. These files went from 1,626 lines to about 1,480, with the rules for [noisy hosts](epoch-change-storms.md).

That is still more than the 1,148 of 0.4. The throughput trial and the return to the preferred pair, which 0.4 lacked, take about 220 lines. Links keep their own check: an idle link hides a lack of bandwidth, so its estimate cannot be compared with that of a loaded one.
Each special case there came from separate machines, and removing one needs a new series on them.
