# Fault tests

## Problem

The simulator replaces sockets, files, threads and etcd. The random promise check runs real processes, but removes its
faults within a second and then checks safety. Neither shows that real processes do the documented thing while a fault
lasts: replace the member, refuse with the right reason, or change nothing.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Oracle | A new recorder and checker; the verifier of `rwal bench`; `rwal-promises` | A recorder and checker over the Python client, in `tests/support`. The tests first used `rwal-promises`, but a bug in it would then have escaped both checks. The Python version was written afterwards, to the same rules and workload. |
| Rates above 2,000/s | The Python writers; `rwal bench` beside them | `rwal bench`, which verifies its own commits. The Python readers, each in its own process, still compare every commit. Eight tests, including all five with such a rate, took 82 s in total against 90 s with `rwal-promises`, and 175 CPU seconds against 108 (one run each, on a shared machine). |
| Partitions | A proxy; network namespaces with nftables | Namespaces. Nodes advertise their own addresses, so clients would bypass a proxy. A user namespace needs no privileges, and its size-limited tmpfs gives a real ENOSPC. |
| Keeping a stalled member in its role | A long `failure_timeout`; two nodes; pausing etcd | Pausing etcd. It depends on no clock, and the spare is checked too. |
| Benchmark trials | One `rwal bench` per trial; one per scenario | One per scenario, cut into trials by its timeline. Each start of `rwal bench` first reads the retained log. |

## Independent check of the Python recorder

A model that had written neither version compared `8f8adc1` with `rwal-promises`, rule by rule and client by client. Each rule
that the fault tests could trigger has an equivalent, with the same tolerance. `altered` is reported as `lost` and
`never_submitted`. `single_copy` and `missing_copy` need events that these tests never recorded. Each node's reader now starts at
lsn 1 and reads to the log's end, which is stricter.

| Gap | State |
|---|---|
| Two outcomes of one commit were merged if they left the completion queue together, so `outcome_count` missed them. | Closed; the new test fails without the change |
| At 40,000/s, commits of up to 1 MiB and the extra commits of the 5 ms bursts were 20 times rarer, because `rwal bench` sends neither. | Closed: the Python writers scale both with the total rate |
| Above 2,000/s, the commits of `rwal bench` are checked for content, lsn, writer order, refusal and lateness, but not for real-time order between writers, and all have a 3 s timeout. | Open. The Python writers' commits in the same log cover both, as does the promise check at the full rate |

With `get_replicated_index` ignoring the standby, one of the four power loss cases fails, as in the trial below. It fails
because a recorder does not finish, so it names no rule.

## Mutation trial

Each change was built by itself, and `tests/fault/test_durability.py` was run once on it. The table counts failed cases.

| Change | Held flush (2) | Power loss, all disks kept (2) | Power loss, only the slow member's disk kept (2) | System call trace (1) |
|---|---|---|---|---|
| `get_replicated_index` ignores the standby | 1 | 0 | 1 | 0 |
| `get_replicated_index` ignores the primary | 1 | 0 | 1 | 0 |
| `DiskModel::write` returns without a flush | 2 | 2 | 2 | 0 |
| `pwritev2` without `RWF_DSYNC` | 0 | 0 | 0 | 1 |

Power loss on all nodes does not by itself detect a confirmation on one copy: the restart selects the longer log. The
test therefore also deletes the other disks. No modelled fault detects a missing real sync, because the disk model decides
what a power loss drops. That needs the `strace` test, which covers file writes but not directory syncs.

## Product bugs found

| Symptom | Cause | Fix |
|---|---|---|
| `rwal switchover` timed out in 1 of 159 calls on two busy CPUs | The old primary handled the fence before the candidate's heartbeat. It saw no epoch change in progress, reserved the next epoch and took its role back. | A node backs off from another node's new, inactive reservation even if that has already fenced it. The first attempt marked a fence's sender as the candidate; 2 of 181 calls still failed, since `StartStream` also fences and uses another connection. Now 0 of 400 fail. |
| `repair_count` stayed 0 after a start on a damaged segment, so no alert fired | Recovery cuts the log and the node copies the rest, which bypasses the repairer. | The copied tail counts as one repair. |

## A second review of strictness

Two loosenings are closed: `rwal bench` alone could satisfy the waits for commits around a fault, and the append after a full log
could have fewer than 64 commits. These remain, with calculated rates:

- At 40,000/s, commits with a timeout of at most 1 s fell from 8,100/s to 400/s, and tiny commits from 3,960/s to 160/s.
- The 5 ms bursts lose about 10% of their commits, and nothing waits for the recorded readers to connect.
- The simulator prewrites a quarter of the budget at once, more than a server under load, so space runs short less often.
