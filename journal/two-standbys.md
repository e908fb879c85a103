# Two standbys

**Problem.** A commit waits for the standby's flush, so each stall of that disk delays commits. With two standbys, either
acknowledgment counts. The guess was that this would hide stalls and shorten the gap in a failover.

| Measurement | Two standbys | One standby |
|---|---|---|
| Latency under 10 ms stalls | 15 ms | 16 ms |
| Gap | 38 ms | 32 ms |

A switchover also failed under load with two standbys. The figures are those of [commit-latency.md](commit-latency.md).

**Decision.** One standby and a spare. A second standby cannot hide a stall of the primary's own disk. It also makes an epoch
change wait for one more node: without the primary, the candidate must fence both standbys.

| Commit | State |
|---|---|
| 848a4c5 | The last commit with the `standby_count` setting |
| 0f674e8 | Removes the setting |
| db5ae3f | Removes the rule from the state machine, the simulator and the model |

`standbys` remains a list in the etcd record, the epoch start record and the status, which are stored or public formats.
