# Batched epoch changes

## Problem

Each replica of 0.4 had four threads for etcd, and sent it one request per second. An epoch change made three requests, one after another.
A node of the platform is a member of about 170 logs. 640 swaps in sequence took 2.5 s, and the whole failover may take 250 ms.

## Design

`MetadataBatcher` is part of the pure `Node`, so the simulator runs it. `MetadataService` gives it five *lanes*, each a thread with its own connections.

| Part | Choice | Reason |
|---|---|---|
| Epoch changes | Four lanes, at first two, with up to 127 operations in each request | A log that becomes ready during a request need not wait for it. |
| Order | Swaps before reads, then by bytes per second | It matters only beyond 127 operations. |
| Transaction | One flat transaction. If a comparison fails, the swaps that it has prevented follow as nested transactions. | The normal case returns no records. The fallback cannot fail as a whole, so it ends after one more request. |
| Reservation | Against the record of the last background check | Two requests instead of three. |
| Checks | One poll per second for the node | An idle replica has no timer. |

The poll reads one record, as a write probe every 3 s. Only if etcd's revision has changed does it list the keys with a later `mod_revision`.
A deletion leaves no key to list, so the poll also compares the number of keys with the number that it expects. After a deletion, a lower revision or an error, every replica
reads its record again.

## Where the time goes

The first measurement, with the predecessors of the cases `failover-platform-*` and `failover-batches`, at `bb9b064`, on an otherwise idle 32-core machine: 12 nodes, 1,000 logs, TLS, reference disks, and three members of etcd 3.4 on tmpfs.
The failed node is a member of 167 logs. A cell has the milliseconds from the fault until half, 90% and all of them had finished the phase. No other log changed its epoch in any run.

| Load | Fault | Detected | Reserved | Synchronized | Activated | Slowest commit |
|---|---|---|---|---|---|---|
| 60,000/s | Killed | 28, 36, 36 | 53, 54, 55 | 59, 62, 62 | 77, 82, 83 | 92 |
| | | 17, 28, 28 | 37, 43, 43 | 46, 49, 49 | 67, 69, 73 | 79 |
| | | 24, 31, 33 | 46, 51, 51 | 52, 58, 58 | 66, 75, 75 | 82 |
| 60,000/s | Frozen | 46, 53, 55 | 66, 69, 71 | 77, 79, 80 | 87, 93, 94 | 112 |
| | | 46, 51, 52 | 70, 73, 76 | 80, 83, 84 | 94, 99, 99 | 119 |
| | | 47, 52, 52 | 66, 68, 68 | 75, 80, 80 | 87, 95, 95 | 102 |
| 600,000/s | Killed | 31, 40, 41 | 62, 65, 67 | 93, 105, 119 | 128, 138, 139 | 404,200 refused |
| | | 29, 45, 46 | 61, 67, 68 | 92, 151, 159 | 110, 170, 171 | 94,979 refused |
| | | 34, 45, 46 | 64, 74, 74 | 96, 100, 153 | 121, 124, 162 | 35,255 refused |
| 600,000/s | Frozen | 50, 57, 57 | 68, 87, 87 | 121, 127, 181 | 133, 144, 203 | 126,240 refused |
| | | 58, 59, 60 | 97, 98, 99 | 124, 129, 133 | 134, 149, 156 | 69,059 refused |
| | | 49, 58, 58 | 77, 86, 86 | 101, 113, 113 | 113, 134, 134 | 49,356 refused |

**The target of 250 ms is met at a tenth of the platform load, and missed at the full load.** There the epoch changes end in time, but the nodes confirm only 469,000-573,000 commits/s,
so the backlog does not drain. Runs of that time without a fault confirmed at most 581,000/s too.

These runs kill idle nodes: one of a cluster with 48 logs, one with 1,000, and a rack. A step's time is the median log's; the last column has the last log of each run.

| Logs | Reservation, ms | Activation, ms | From the fault to the last activation, ms |
|---|---|---|---|
| 8 | 6, 4, 5 | 4, 5, 4 | 21, 29, 22 |
| 167 | 15, 14, 14 | 13, 14, 9 | 67, 59, 67 |
| 666 | 28, 36, 33 | 21, 18, 20 | 104, 117, 109 |

Both steps together take 23-28 ms for 167 logs and 49-54 ms for 666. A script with nested transactions had needed 39-58 and 78-144 ms, on 8 cores, so the figures do not isolate the flat transaction.
`rwal log create` of 1,000 logs took 1.7-2.0 s in 17 of 18 runs, and 2.5 s in the first.

The tail is short at the low load, because the logs of a survivor move in one or two requests. One traced run, on a busy machine, showed why the last were last. Four survivors led all the changes, with 21, 22, 61 and 64 logs.
The two with the most sent a second request of 41-42 logs, which took 16 ms against 9-15 ms, and their activations ended last. At the full load the tail is in the synchronization, up to 60 ms. Its cause was not traced.

Detection is the largest phase, and the reservation the second. A reservation takes longer than an activation, probably because it also carries the old value: 1,530 bytes for each log against 940.
Omitting the record's empty fields would save a fifth of both. That was not tried, and neither was a gRPC client, which would bypass the gateway's JSON.

## Shortening each phase

`benchmarks/run failover-platform-node-faults` on an otherwise idle 32-core machine, at the full load, with one trial in each row. The host withheld about 0.4 cores in both series. Nothing was refused.
*Before* is the slowest commit of the second before the fault. The first series has the four lanes. The second also has the oldest commits first, huge pages, and a cheaper commit path.

| Series | Fault | Before | Detected | Reserved | Synchronized | Activated | Slowest commit |
|---|---|---|---|---|---|---|---|
| 1 | Primary killed | 285 | 35, 41, 43 | 54, 65, 65 | 69, 102, 107 | 82, 108, 112 | 164 |
| 1 | Standby killed | 88 | 43, 44, 44 | 64, 70, 70 | 88, 98, 159 | 96, 109, 164 | 211 |
| 1 | Primary frozen | 42 | 45, 47, 47 | 71, 73, 74 | 95, 102, 124 | 103, 115, 130 | 269 |
| 2 | Primary killed | 21 | 11, 18, 19 | 28, 33, 34 | 39, 51, 51 | 51, 58, 60 | 117 |
| 2 | Standby killed | 30 | 22, 28, 29 | 40, 53, 53 | 50, 65, 74 | 64, 74, 79 | 112 |
| 2 | Primary frozen | 14 | 47, 48, 48 | 67, 78, 80 | 73, 91, 93 | 86, 102, 104 | 383 |
| 2 | Standby frozen | 23 | 60, 60, 61 | 75, 83, 84 | 85, 98, 149 | 95, 105, 156 | 169 |

With a failed standby, one log is last by up to 60 ms. That is presumably the hot log, whose primary has admitted commits until the detection, and must copy them to the new standby.
With a failed primary, the epochs end together, and the slowest commit is in the backlog.

| Change | Cause | Gain |
|---|---|---|
| Four lanes, among which a burst is divided | Most of a request's time is JSON, here and in etcd's gateway. | 42 swaps by curl took 6.5 ms in three requests, and 11 ms in one. |
| The heap of a large node is in huge pages. | The kernel frees a killed process's memory before it closes its sockets. | Detection fell from 35-43 ms to 11-22 ms. |
| The standby takes the spare's node heartbeat as its witness. | It waited 12 ms for the spare's report of each log. | Not timed alone |
| The oldest commits go first for 1 s. | With equal shares, the busiest writer's backlog waits for that of all others. | 94-106 ms to 74-89 ms in the simulator |
| A created log's window covers 60 ms of its rate. | A delay of over 20 ms shrank the window, although other logs had caused it. | Not timed alone |
| The log thread sleeps for 1 ms after its last line. | Each line woke it, with a system call on the handler. | Those calls were 5 of 145 ms of two handlers. |
| `ReplicaPacer` spreads a start, a reconnection and a shutdown over up to 1 s. | A returning node cost each peer about 50 ms of handler time at once. | Not timed alone. A rolling restart of three nodes with 250 logs then had a slowest commit of 45 ms. |

gRPC would be faster still: 4.3 ms for those 42 swaps, and 9.5 ms against 20.5 ms for 168 in four requests, each with a new connection. It needs a second transport beside the gateway, and was not built.
The control path runs about 22 times for each epoch change, at 12 µs each, and its profile is flat.

With one log at 250,000 commits/s, in the same two calls:

| Fault | Detected | Reserved | Synchronized | Activated | Slowest commit |
|---|---|---|---|---|---|
| Primary killed | 5 | 8 | 11 | 13 | 27 |
| Standby killed | 6 | 11 | 18 | 21 | 31 |
| Primary frozen | 46 | 50 | 52 | 55 | 83 |
| Standby frozen | 46 | 53 | 71 | 75 | 85 |
| Primary cut off | 56 | 61 | 63 | 66 | 78 |
| Its output lost | 55 | 60 | 63 | 67 | 84 |
| Its input lost | 58 | 62 | 66 | 69 | 87 |
| Its disk stalls, timeout of 36 ms | 87 | 91 | 108 | 111 | 71 |
| The same, 21 ms | 88 | 91 | 103 | 105 | 52 |

The phases of the last five rows include the command that injects the fault.

## What stands in the way

- **A frozen primary took 383 ms once.** The volume then limited a log's burst to 8 MiB, a third of that backlog. The limit is now 32 MiB. The full load has not run since, so this cause is a guess.
  With 12 nodes, 1,000 logs and 130,000 commits/s on a busy machine, two freezes took 157 and 154 ms, and the loss of a rack with etcd's leader 552 ms.
- **A returning node delays commits.** At the full load, the worst log's p99 was 164 ms during a catch-up of 2.3 s, before the pacing and the larger window. Smaller runs on a busy machine
  still have a peak of 70-180 ms for about 200 ms. In a profile of all cores, it coincides with the TLS handshakes of the node's sockets to peers, clients and etcd, and not with the catch-up.
  Pacing those, or resuming sessions, was not tried.
- **The stall timeout of 21 ms has false alarms** on a machine whose flush threads lack a core. One flush that was 29 ms late moved a node's logs.
- **The round trip of a link includes the queues of both handlers.** With a margin of 10 ms, 84 of 100 logs stayed at a site 12 ms away on a busy machine. With 5 ms none did, in a run with less other load.
  An overloaded node's scheduling delay is still subtracted, which can hide such a distance. TCP's own minimum round trip would not depend on the load.

## Wrong guesses

| Guess | What is true | Change |
|---|---|---|
| A stale revision always fails the swap. | A new or restored etcd assigns the same revisions again, and a small one does so within seconds. A node that was paused meanwhile would overwrite another log's record, with its supersession. | A reservation from the cache compares the value, which has a random `write_id`. `CachedRecordDoesNotMatchAnotherValueWithItsRevision`. |
| The fallback fits in the `failure` branch of the flat transaction. | It would, but every request would then carry each record twice. | The branch only reads. |
| The JSON of the records needs a faster codec. | Encoding takes 37 µs with 2 epoch boundaries and 147 µs with 32, and decoding 11 and 42 µs. That is 1-3 ms for the 21 logs of a survivor. | None. The transport no longer parses each response twice for its header, and a successful swap returns no record. |

## The member list

A member that is started with `--force-new-cluster` keeps its `cluster_id`, and only its member list shows that it is alone. 0.4 accepted an endpoint whose list gave an HTTP error.
etcd 3.5.28 and 3.6.9 deny the list to users without the `root` role, so two primaries confirmed lsn 1. Now such an endpoint fails, and the error names the remedy.

A proof without the list is possible: write a nonce through one endpoint, and read it through another. It needs two more requests after each new connection, and a write that grows etcd's history.
etcd 3.5.29 permits the list again ([etcd issue 21663](https://github.com/etcd-io/etcd/issues/21663)), so the refusal was chosen. It was tested with a proxy and a fake member, and not with those releases.

Of the other guards that ignored an error, one had the same fault: a node without a record skipped the search for its `log_id` under another name if the records could not be listed.
It now refuses to start. `rwal etcd rebuild` still proceeds while the archive is unreachable, because otherwise two outages would leave no way to a failover.
