# Fault tests

## Problem

The simulator replaces sockets, files, threads and etcd. The random promise check runs real processes, but removes its
faults within a second and then checks safety. Neither shows that real processes do the documented thing while a fault
lasts: replace the member, refuse with the right reason, or change nothing.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Oracle | A new recorder and checker; the verifier of `rwal bench`; `rwal-promises` | Their own recorders and checker. The tests first used `rwal-promises`, but a bug in it would then have escaped both checks. The replacement was written afterwards, to the same rules and workload. |
| Writers | Python; Python with `rwal bench` above 2,000/s; C++ | C++, the only one that [reaches the rates](#restoring-the-strictness). The readers and the checker are in Python. |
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
| At 40,000/s, commits of up to 1 MiB and the extra commits of the 5 ms bursts were 20 times rarer, because `rwal bench` sends neither. | Closed |
| Above 2,000/s, the commits of `rwal bench` are checked for content, lsn, writer order, refusal and lateness, but not for real-time order between writers, and all have a 3 s timeout. | Closed by the writers in C++ |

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
could have fewer than 64 commits. The next section closes the others.

## Restoring the strictness

| At 40,000/s | `rwal-promises`, calculated | Python and `rwal bench` (`8f8adc1`) | Python alone (`eb79be4`) | C++ (`25a65d9`) |
|---|---|---|---|---|
| Commits per second with a real-time order check | 40,200 | 2,200 | 36,600-37,500 | 40,200 |
| Of these, with a timeout of at most 1 s | 8,100 | 430-450 | 7,400-7,600 | 8,200 |
| Tiny commits per second | 3,960 | 180 | Not measured | 3,950 |
| Commits in a 5 ms burst | 400 | About 360, calculated | 190-390, in 6 ms | Median 393 of 40 bursts |
| CPU seconds of the writing processes in one test | Not measured | 9-13 | 16 | 6-7 |

The guess that Python alone could carry the load, as it commits 254,000/s through `commit_all`, was wrong. With futures, payloads and
events a commit took 21 µs, and a burst allows 12.5 µs. That design had the least code, but it also added about 6 s to each test for
pickling. A stall of the C++ writer's thread delays the commits of a burst, but drops none.

Each fault now waits until every recorded reader has read a commit.

Each of these mutations of the client library ran once, in one test, with both designs. The first four were chosen to depend on the rate.

| Mutation | Python and `rwal bench` | C++ |
|---|---|---|
| Each 40,000th confirmation with a timeout of at most 1 s is reported as refused | Passes | 1 `refused_yet_present` |
| The same for each 10,000th tiny commit | Passes | 3 `refused_yet_present` |
| The same for the 340th commit in the first 5 ms of each second of a process | Passes | 8 `refused_yet_present` |
| One `get_commit_lsn` returns 200 too much | Passes | 89 `reordered` |
| A reader skips 300 commits when it reconnects; the reading processes start 6 s late | Passes | 2 `reader_error` |
| One commit gets two outcomes | Fails after 93 s | 1 `outcome_count` |

Skipping one commit instead of 300 passed with both, probably because a node sends the whole batch that holds the requested lsn.

Nine tests, including all five above 2,000/s, passed on two cores beside two spinning processes. The rate stayed at 40,200/s, but the
500 ms bursts reached only 55,000-74,000/s of 80,000/s there.

With four workers on a shared machine, `tests/fault` took 137, 133 and 128 s, against 167, 134 and 143 s with `rwal bench`.

## Independent check of the C++ writers

A model that had written none of these versions compared `tests/fault`, its checker and `tests/simulation` between `9b59336` and `1c9a2c0`.
Each test's limits and rates, and the writers' timeouts, are unchanged. The simulator gained a fault and two required events, and lost no check.

| Loosening | State |
|---|---|
| Records had a period of 256 bytes instead of random content, so a 4 KiB block at the wrong offset of a large record kept its digest. | Closed: each record is a slice of 2 MiB of random bytes. |
| A resolution could stay unknown. For the commits of `rwal bench`, that had failed the test. | Closed for all commits, with a test of the checker |
| The writers no longer use the Python binding. | Accepted: the original writers did not either. `tests/bindings` kills each node under Python writers, and the readers still use Python. |
| A digest has 32 bits for the content instead of 64. | Accepted: it misses one altered commit in 4 billion. |

On a machine with `arp_ignore=1`, the partition tests could not reach etcd, because their namespaces inherit that setting. They now reset it.

Another model read the five later test commits, `2d76fa8` to `f87d97a`, against `5e5454d`. Both loosenings are closed, and no limit, timeout or rate is weaker.
`f87d97a` relaxes one check, correctly: after an injected I/O error, a damaged disk cannot count as repaired before the next start. The next section closes one older loss of coverage: since `eec5be7`,
16 clients get a socket thread only above 90 MB/s. By calculation, `tests/fault` stayed below that, and it had also lost the 8 connections of `rwal bench`.

## Faults with socket threads

`test_network_threads.py` needs a primary under load, also on two busy cores. A node measures its input over 20 ms and stays under load
for 2 s, so with TLS a burst of 720 kB suffices. 32 further recorded writers each submit 64 KiB four times per second, a mean of only
8 MB/s. A sustained rate or a closed loop was not tried. The standby is paused instead of partitioned, because the deployment with
network namespaces has no TLS.

Before the fault and after the recovery, `rwal-spare-0` must run and two epoll sets must hold at least 12 sockets each. The CPU time
of a socket thread would prove nothing, because those threads also do every handshake.

| Trial | Result |
|---|---|
| Two cores beside two spinning processes, 5 runs of the 3 cases | All pass, in 9-18 s each |
| `select_owner` ignores the load for clients | The wait for the threads times out |
| `select_owner` never selects the spare thread | The wait for the threads times out |
| The recorder reports the commits of one burst writer as refused | `refused_yet_present` |

## A lost reply to `inject --fail-flush`

`test_commits_continue_without_the_faulty_node[fail_flush]` failed once because the command reported a closed connection. A flush failed 0.3 ms after the
request, and the node exited before it had written the reply. The failure now starts when the requester disconnects. The test is unchanged.
