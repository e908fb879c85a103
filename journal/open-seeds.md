# The three open seeds of 0.2, and the weakened checks

Each seed failed with `trimmed` for a read by time. All three were replayed on 539d3a0, and the node's answer was right.

| Seed | Cause | Evidence |
|---|---|---|
| 7423662 | The log checker stopped at `accept_lost_commits`, and missed the trim through lsn 120. | Passes on 539d3a0 with today's log checker |
| 9100505 | The same, through lsn 40 | Passes on 539d3a0 with today's log checker |
| 7442714 | A time reset follows lsn 38, and the requested time is that of lsn 39, which an override discarded. The check looked only for an increase of the time. | The checker's own times and discarded ranges |

The log checker now rewinds to the common prefix and continues on the new branch, so it checks more than before.
The check of the third seed is replaced together with the rule of the time search.

## Checks that were weaker than in 0.1

| Check | Now |
|---|---|
| Budget in the simulator | After every storage operation, from the documented figures. The allowance ends with the last extra segment. |
| Budget on real files | Each checked load samples the directories against `log_budget` plus 5% plus 20 MiB. |
| Commits after a trial has lost commits | Decoded. Only the fuzzer omits that. |
| Resolvers | Half of them share the loaded client. |
| Node and admin certificates of the harness | No host name |
| `FixedSeedsPass` | The two rarest events went from 1 to 5 and 7 in 600 seeds. The test may still continue to 3,000. |
| Python readers in checked loads | One process for each node, and one for any node and random lsns. As in 0.1, the digest of a record is CRC-32. |
| A `kill` that does not wait for the exit | The random fault `kill` only sends the signal, as in 0.1. |

The first version ran all Python readers as threads of one process. At 40,000 commits/s on an overloaded machine it did not reach the end
of the log in 90 s. We suspect the interpreter's lock, and did not confirm that.

## Seeds of 0.3

Seeds 20100011 and 20700084 failed at d9c478a with `stop_rule`, both in the trial `stop.committed_batch_truncation`. It rolls both members' disks
back, and expects a spare to stop after the members have activated an epoch without it. It assumed that cutting the spares' power for 2 s hides them.

| Seed | How a spare reached the primary before the activation |
|---|---|
| 20100011 | The network delivered a connection and a heartbeat that the spare had sent before its power loss. |
| 20700084 | The object store was still slow, so the primary took 1.8 s to start, and the spares had restarted. |

The primary then stopped with all data kept, which is the design's rule and what `stop.committed_batch_missing` requires. So the trial was wrong.
It now blocks the spares' packets, requires an activation within 2 s of the members' start, and then restarts the spares. A member's stop is still
a violation. With the trial forced in 3,000 seeds, it applied in 2,617 and none failed. Without the product's check in `truncate_to_match`, 93 of 100 seeds failed.

A review of the tests left one finding open: `HealthyCluster` disables parallel connections, because its bandwidth limit is per connection.
It also found two exemptions in the final phase of the engine simulation that were too wide:

| Before | Now |
|---|---|
| The writers of the log and the other engine stopped. | Only the commits that a pipelined engine applies stop, because each one resets it. |
| A deadlocked instance was always restarted. | With `eviction_timeout` in format 3 it keeps running, and its consumer must be evicted. Without eviction in the product, 4 of 10 seeds failed. |

The first version of that check waited for the deadlocked instance's last checkpoint, which the log of seed 40004027 had already trimmed.
After 30 s of that wait, a snapshot of 82 KB exceeded the 5% margin of the simulated budget of 1 MiB.

With `--engines`, seed 31001880 found a fault of the product. After an upgrade, a restarted instance needed a record of its consumer's owner, which a
full log refused, and that consumer kept the log full. The record now uses the reserve of the records that release space.
