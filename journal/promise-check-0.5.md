# The independent promise check of many logs

A model that wrote none of the code listed the promises, read the code behind each, and tried the likeliest way to break it. All runs were on one shared machine.

## Promises

*Record* is `tests/fault/test_many_log_promises.py`, and *simulator* is `rwal-simulate --many-logs` and `--moves`. A *trial* is one scripted run of real processes.

| | Promise | Source | Checked by |
|---|---|---|---|
| 1 | A confirmed commit of each log survives any crash, pause or failover, a power loss of all nodes, and one empty disk. | Brief | Record, simulator |
| 2 | Every reader and replica has one order without gaps, and a commit that was seen stays. | Brief | Record, simulator |
| 3 | At most one primary of a log confirms. | Brief | Record with partitions, simulator |
| 4 | Each commit has one outcome, appears at most once and unchanged, in its writer's order. A refused one never appears. | guarantees.md | Record. It does not check the time of an outcome. |
| 5 | A full file system loses nothing, and the node continues when space returns. | guarantees.md | Record |
| 6 | A node with an old or damaged disk serves no wrong data. | guarantees.md | Trials; bug 8 |
| 7 | A replica is deleted only when both members have its commits. | many-logs.md | Record with drains, simulator, reading |
| 8 | Without a quorum, no epoch starts, and running logs keep committing. | many-logs.md | Record checks only the commits; reading |
| 9 | `rwal log stop` and `start` change no commit, and outlast restarts. | many-logs.md | Record; bugs 6 and 10 |
| 10 | `rwal recover --log` keeps the commits through the printed lsn. The old replicas stay until they are deleted, and can be reinstated. | many-logs.md | Record, trials; bugs 2 and 9 |
| 11 | Without `--discard-commits`, a deletion discards only archived commits. | many-logs.md | Bug 2 |
| 12 | A name that is created again is a new log. Nothing of the old one passes as its own. | many-logs.md | Record, trials; bug 1 |
| 13 | `rwal restore --all` restores each missing log, and skips deleted logs and those of other clusters. | many-logs.md | Trials; bugs 4 and 7 |
| 14 | `rwal etcd rebuild` loses no commit, also of stopped and replaced logs. | many-logs.md | Trial with an emptied etcd |
| 15 | A commit is recycled only after its object has just been verified again. | archive.md | Bug 3 |
| 16 | A certificate acts only on its logs, and cannot find or list the others. | security.md | Trial of 11 commands with 2 certificates, reading; bug 5 |
| 17 | Of the instances that observe the end of a lease, exactly one takes over. | guarantees.md | Reading only |
| 18 | One log's trouble changes no other log's epoch, and causes it no refusal. | many-logs.md | Not checked |

Two instances can both believe that they hold a lease, with or without standing leases: a holder learns of its fencing only after the takeover, as the manual says.
They cannot both commit. A takeover compares `expected_holder` with the log's own state, and a standing lease only changes when the primary allows that takeover.

## Bugs that were fixed

Random faults found none of them.

| | Bug | Fix |
|---|---|---|
| 1 | A node that was cut off from etcd and the other nodes kept serving a deleted or recovered log under its name. 5 of 12 new clients read the old log's commits and exited with 0, and 2 of 4 could not append to the healthy new log. | A node answers a lookup, or the hello of a client without a `log_id`, only if etcd or a quorum confirms its catalog. |
| 2 | Deleting a running log also deleted the logs that it had replaced, with their unarchived commits, without `--discard-commits`. | The command requires that option. |
| 3 | The check before recycling verified only CRCs. Other batches under the recorded digest passed, so the last intact copy was recycled. | It [computes the digests](many-log-archive.md) again. |
| 4 | With two clusters in one archive, a deleted log gave way to the other cluster's log of that name. `rwal read --archive` printed its commits, and `rwal restore --log` ended it and continued it. `rwal restore --all` failed for a name that both had. | A deletion is omitted only within its cluster, and `--all` selects its own cluster's log. |
| 5 | `replica_not_open` and `replica_not_removed` named a log in the status of the initial log, which a certificate for only that log can read. | Only the node's own log output has the name. |
| 6 | After `rwal log stop --node` and a move off that node, the node kept the data, and a later move to it never ended. | The stop ends with the move. |
| 7 | `rwal restore --all` always failed for a name that was created and deleted twice. | It skips that name. |

For bug 1, a linearizable read of the catalog for each new client would be exact. It would also make each connection wait for etcd, and for a timeout while etcd is down.
The chosen rule costs nothing while a quorum is connected. Its price is that a node without both serves no new reader of a created log.

## Bugs that a second pass fixed

The tests are in `tests/cluster/test_replaced_logs.py`, and that of bug 10 is in `test_log_recovery.py`.

| | Bug | Fix |
|---|---|---|
| 8 | An old disk brought back a deleted log's replica after its tombstone was gone. Nothing reported it, and no command freed its space. | The node keeps it and reports `replica_orphaned`. `rwal log delete --discard-commits` deletes it on each node that has that name and `log_id`, and whose fresh read of the catalog lacks it. |
| 9 | Draining and removing a node ignored its superseded replicas, so a reinstated log had no primary. | The drain warns. The removal needs the deletion of those logs, or `--abandon-superseded`. |
| 10 | `rwal log stop` exited with 0 although a silent node could still run its replica. | It exits with 1, unless that node refuses connections or `--assume-stopped` names it. |
| 11 | The writer of a replaced log got `log_mismatch` only at its timeout. | Unsent commits are refused once a lookup and all old replicas agree. |

- Bug 8: automatic deletion was rejected, because a catalog that has lost an entry looks the same. Permanent tombstones would grow a key that each node reads once a second.
- Bug 9: an unconditional refusal would make an operator delete the surviving old replicas in order to remove a dead node.
- Bug 10: the test of a recovery with two paused members expected exit status 0. It now expects 1, and 0 with `--assume-stopped` for both.
- Bug 11: a lookup alone, or the replicas alone, can be stale just after a name is created again, and `log_mismatch` is final for an engine. While an old replica is down,
  the refusal therefore still waits for the timeout. So does a commit that was sent, whose outcome is unknown.
  The first version failed its test under load: a client whose servers all have a replica had made no lookup, and made none after the mismatch.

A wrong guess was that a node on an old disk could start the deleted log from its stored catalog while etcd is down. A node starts no replica without etcd.

## The rest of bug 1

The first fix left the bug for 1.5 s after a node was cut off, or for a longer `failure_timeout`, because the node trusted its sessions until then.

| Option | Cost |
|---|---|
| A read of etcd, or a round of a quorum, for each new client | It needs no clock. A program that opens 250 logs in turn waits for 250 round trips, 3 s between distant sites. |
| Only a primary binds a new client, after a barrier | No new reader while a log has no primary |
| **A lease, for which a stop or a deletion waits** (`CatalogLease`) | One round of heartbeats for those commands, or 1.5 s while a node is silent. It assumes clocks of the same rate. |

The lease runs from the *start* of a read, or from the `send_time` that a quorum has echoed. The time of an answer would not do: a paused node reads old answers when it continues.
A recovery needs no wait of its own, since the log was stopped before it, and a lookup of a stopped log always reads etcd. Each node that sees a tombstone delays
its own answers to changes too, so a second operator who creates the name meanwhile also waits.

A node without a quorum cannot end the leases of the others, which renew each other's. It still answers a stop, because a recovery after the loss of most nodes starts with one, and no new log starts without a quorum.
The deletion of a running log fails there with `outcome_unknown`. The first version answered that too, which a later check found by reading.

## Runs

| Run | Before the fixes, at `0c18b4db` | With the fixes | Failures |
|---|---|---|---|
| Record with all 13 kinds of fault, 3 rounds | Seeds 101 to 106 | Seeds 201 to 204 | 0 |
| Record with the 8 faults of nodes, 3 rounds | | Seeds 201 to 204 | 0 |
| `rwal-simulate --many-logs` | 400 seeds from 9100000, 1,500 from 9110000 | 300 from 9120000 | 0 |
| `rwal-simulate --moves` | 400 seeds from 9200000, 2,000 from 9210000 | 600 from 9220000 | 0 |

The records had six nodes, 22 logs and about 2,500 commits/s. Together they had 486 faults, 246,786 commits in the six recorded logs, and 1,370,543 that the benchmark confirmed.
The record's check fails, as it must, after a recovery from a replica that lacks confirmed commits. Six trials overwrote 1 to 40 written blocks of one volume, and every replica then served the right commits.

`tests/fault/test_catalog_log_engines.py` runs two wallet instances on a created log, through power losses, failed flushes, pauses, restarts, empty disks and stops of the log.
Seeds 1 to 6 with 2 rounds, 72 faults in all, passed the audit.

Not run: separate machines, real power loss, the platform's size or rate, sanitizers, S3, the record with TLS or an archive, RocksDB on a created log, engines under partitions, etcd from a backup during moves,
and clients other than `rwal` and its benchmark.

## Check of the changes for speed

A model that wrote none of them read the changes to `src` from 895760f5 to 170bbd71 in the volume, the staging of the initial log, the reopening at a candidate, the swaps by gRPC, the incremental catalog,
`CatalogLease`, progress ticks, held batches, `ArrivalBuffer`, `memcpy`, the arena and `IdlePriority`. It did not read `src/replica/failover`, `src/placement` or `FailureDetector`. It found no loss and no wrong answer.

| Bug | Effect | State |
|---|---|---|
| At `max_writer_count`, an eviction dropped the writer's runs in `ArrivalBuffer`, and refused only later sequences. | Commits that never had an lsn ended as unknown instead of refused. | Fixed. `WriterEvictionTest` had 9 unknown outcomes without the fix. |
| A staged flush has two writes, so with direct I/O each segment file opened its own io_uring. | Up to 1,024 descriptors beyond the node's descriptor budget. The tests on tmpfs open no ring. | Fixed: one ring for each thread. `ConcurrentWritesOpenNoDescriptorForEachFile` fails without that. |
| With flushes of 80-240 ms on all disks, `SlowFlushTest` fails at 5 of 61 seed offsets. | At offset 40 the log carries half of 3.9 MB/s for seconds, and a commit takes 2.1 s. At 27 the standby is replaced needlessly. At 12, 31 and 51 a commit takes 640-700 ms. | Open. The admission window is the likely cause of the delays, which is not confirmed. |
| A revocation on a node without a quorum ends after 1.5 s. | If only that node reaches etcd, the other nodes keep each other's leases, and can serve the deleted log to a new client. | Fixed afterwards: that deletion now fails. `test_stale_catalog.py` has the case. |

| Run | Result |
|---|---|
| `rwal-simulate`, `--many-logs` and `--moves`: 1,500 seeds each from 910000 at 07dc35bd, and from 920000 at 170bbd71. `--engines`: 500 seeds from 910000. | Only seed 920264 failed, with `stale_tail`. The check ran between the arrival of the reader's batches and its observer, so the check was wrong. |
| Staged flushes of 80 MB/s with `flush_delay` of 40 ms. All nodes lose power, and release 0.4 opens their files. Eight rounds each on tmpfs and ext4. | All 34,620 commits were verified, and no node reported damage. |
| Overlapping flushes of 40 logs with `flush_delay` of 3 ms. Twelve power losses of one node or all, each on tmpfs and ext4. | All 2,808,403 commits were verified, and no node reported damage. |
| Both kinds of load under ThreadSanitizer on ext4, with TLS, an archive and five power losses | No report, and no confirmed commit was missing. The slowed nodes refused 37,295 commits. |

The power losses are those of the disk model. No committed test runs processes with staged or overlapping flushes on a file system with direct I/O.
