# The catalog, placement and moves

[docs/many-logs.md](../docs/many-logs.md) describes the behavior. This file records the reasons and the limits.

## Design

- **The catalog is intent.** A log's epoch record alone decides who may confirm commits. No decision of the
  controller can therefore lose a commit, and two controllers at once only waste copies. That is why the
  controller needs no lease: it is the first reachable active node, provided that it reaches a quorum.
- **Keys.** All are under `/rwal/logs/CLUSTER/`. No `log_name` has a slash, so they cannot collide with an
  initial log's key, and the etcd permission of release 0.4 covers them.
- **The initial log is not in the catalog.** It keeps its own store, connections and commands, which is what
  makes a rollback possible until `rwal upgrade`.
- **Each node stores the catalog** in its data directory. A node that has seen a later generation than etcd's
  sends no swap for a catalog log, because an old backup may name a pair that moves have replaced since.
  `rwal etcd rebuild` writes the records first and the catalog last for the same reason.
- **Few partners.** A log stays within a group of about six nodes that spans the racks. On 12 nodes, a node has 4
  partners, so each write to a socket carries many logs.
- **A source deletes its own replica** (`ReplicaRemover`). It checks twice, once while the replica runs and once
  after it has stopped, that etcd's record is current, has no open reservation, and names two other members,
  and that both members have its commits. It then stores that epoch, so a replica that returns to this node
  does not vouch for earlier ones. A missing entry never deletes data; only a tombstone deletes the last copies.
- **Deletion seals the log first**, with a record in the log, so the check of the archive cannot race with a
  writer.

## Verification

- `spec/check removal` has a fourth node and the removal step, and a seeded bug for each condition. With two
  removals it has 90 million states. The first run showed that a late acknowledgment of a standby that has
  since been removed can confirm a commit. The commit is then on the new members, so with removals the property
  is that any second node has it.
- `rwal-simulate --moves` runs the controller and the removal under all faults of the simulator. It also
  deletes logs. Scripted tests restore etcd. Its first 2,000 seeds found no loss, but two
  other bugs. A candidate crashed if its standby's replica moved during the synchronization. And a log stayed
  without a primary if a source lost its disk before the handover and the other member restarted: the source
  now creates an empty replica when a peer expects one.

## Measurements

All on one busy 32-core machine, with TLS, and including the start of the command.

| Operation | Time |
|---|---|
| Create 1 log | 0.07 s; 0.22 to 0.26 s if it is the first on its nodes, before the stores open |
| Create 1,000 logs on 12 nodes | 0.7 s; 2.2 to 3.6 s with more load on the machine |
| `rwal cluster status` with 1,000 logs | 0.09 to 0.13 s |
| Drain 251 replicas at 10,000 commits/s | 8.4 s |
| Replace a killed node's replicas, with `replacement_delay = "3s"` | 11 s |

## An old backup of etcd

The first rule let a starting node trust etcd after 2 s alone. Modelling it (`spec/catalog_generation.pml`) showed three more gaps:

- A node need not restart. A primary and its spare that are cut off while their replicas are replaced stay continuous, and reserve as soon as they
  reach a restored etcd.
- A reservation could follow a peer's higher generation until the next read, and a failed first read opened the gate too.
- A restarted witness reports generation 0 until it has read its own file, and nothing made a majority store a move before it began.

| Option | Result |
|---|---|
| A majority of each log's old replicas must know a move | Needs no cluster quorum, but a log with one surviving replica could not be replaced, and two old disks defeat it. |
| A majority of the nodes | The loss of the largest of three uneven racks would stop all failovers. |
| Compare the generation in each swap's transaction | Has no wait, but doubles the comparisons of a batch, and still needs the quorum. |
| **A quorum in which racks weigh equally, for swaps and for moves** | Chosen. A catalog change holds a node's swaps for one read. |

The first version held only the move's target. The other replicas' hello then made the target create its replica before it knew the move. A test found
that on one seed of four, so all nodes of the log now wait.

## Balancing by load

The controller asks each node once a second for the counters of its primaries. `LoadModel` has all state, and the planners are pure functions.

- **Roles move on measured latency, not on load.** The platform load is uneven by design and must change no epoch while it is healthy. A node's latency
  is the lower quartile over its logs, since a congested node slows all of its own logs but only some of each partner's.
- **Heavy logs are balanced by bytes, and light ones by count.** With one criterion for both, or two over the same logs, moves undo each other.
  Counts of 250 light logs even out their bytes to a few percent.
- **Greedy descent failed.** Moving the log with the best gain left the busiest node at 1.21 times the mean, and at 1.35 beside a hot log, in the
  model of the unit tests. Two large logs on one node are a local optimum, and a cooldown for each log blocked the same repair in its second and third rack. The planner now visits
  replicas by falling rate, and moves one only if heavier ones already fill its node. That gave below 1.15 with exact rates.
- **Noise moved logs minutes later,** whenever a rate crossed a threshold. The planners now see a rate change only if it exceeds 15%.
- **Wrong guess: the hot log's own roles would stay,** because moving them gains nothing. Its average lags for seconds, so they moved. A node's busiest log is now exempt.
- **Wrong guess: roles are enough.** With groups of six nodes, a hot log slowed its whole group in the run below, and only 25 of 336 roles had a faster spare.
  That group also had twice the bytes of the other. Replicas therefore follow after 8 s instead of 15 s. That change is not measured.
- **Roles flapped on twelve real machines,** with 533 epoch changes in 20 s. A node lost roles for a slow disk, and got them back 0.5 s later, because only a
  new session delayed their return. Now each lost role does, for the whole node.
- **Partners.** A new cluster of 12 nodes gives each node 4 partners. Moves ignore the groups, so after a drain or a join a node has up to 8. The model of
  the platform load puts that at 0.7 cores and no change of p99, and it spreads a failed node's roles over twice as many nodes. Regrouping is not worth its copies.

### Measurements

One run each of `benchmarks/run cluster-*` on an otherwise idle 32-core machine, with 8 moves for each target and no separate limit for heavy logs.
Without a task, this load had a p99 of 6.3 ms. Nothing was refused, and every commit was verified.

| Case | Result | p99, ms | Worst log's p99, ms | Slowest, ms |
|---|---|---|---|---|
| `cluster-add` | Last move after 18.6 s; the busiest node has 1.13 times the mean | 57 | 87 | 506 |
| `cluster-drain` | 1.86 GB in 14 s, or 133 MB/s | 73 | 254 | 345 |
| `cluster-hot-log` | 25 roles left within 5 s, and none returned | 95 | 333 | 388 |

During the drain, the targets' mean flush rose from 1 to 4.6 ms: the backlog of eight catch-ups takes the whole background share of each flush, and
writes to fresh pages. The heavy logs also held all slots, so the light ones only began after them.

More trials ran on 8 cores of a busy machine:

- A node now changes the catalog at most every 150 ms. In a drain of 250 small replicas, p99 per 250 ms fell from 15-33 to 10-22 ms and the slowest commit
  from 51 to 26 ms. The drain took 3.3 s instead of 2.1 s. That is one run each.
- The source opened a connection, and so made a TLS handshake, for each question to a member. `NodeCaller` keeps them. The same drain then opened 48
  connections instead of 268, and p99 per 250 ms fell from 15-34 to 5-17 ms.
- Spreading a node's summary over 100 ms lowered p99 during `rwal cluster status` from 2.7 to 2.3 ms, but the command took 190 ms instead of 60. It was not kept.

With those changes and a smaller share of each flush for catch-ups, again one run each on the idle machine:

| Case | Result | p99, ms | Worst log's p99, ms | Slowest, ms |
|---|---|---|---|---|
| `cluster-create` | 120 ms at the median, and at most 162 ms | 7.9 | 9.8 | 16 |
| `cluster-status` | At most 141 ms, in 25 lines; it named the disks at its first call after all were slowed | | | |
| `cluster-drain` | 1.9 GB in 9.5 s, or 200 MB/s, with 497 epoch changes | 32 | 61 | 262 |

The drained node had about 167 roles, so two thirds of those epoch changes are not explained. `cluster-loss` did not end within the 58 s that the run
allowed, of which it needs about 47 s without any copy.

### 200 nodes and 20,000 logs

`controller-scale` runs the controller against a model of the nodes, not in the fault simulator. On a busy machine:

| | |
|---|---|
| Place all logs | 0.28 s |
| One decision, median | 0.14 to 0.27 s |
| Reports to the controller | 470 kB/s |
| A lost node | 297 moves in 10 rounds, 85 kB of entries in etcd |
| Three new nodes | 1,058 moves in 34 rounds, 306 kB |
| Each change, on each node | Reads a head of 14 kB; 18 ms to copy, check and encode the catalog; writes 1.2 MB |

The last row is the first limit: 200 nodes read 2.8 MB/s from etcd even while idle, and each rewrites its whole copy for each change. Decisions
run on the catalog's thread, so they delay no commit, but they can delay the read that a failover on that node waits for.

`benchmarks/run log-churn --scale 0.02` created and deleted 2,000 logs. A node's memory (124 MiB), its 80 descriptors and etcd's one key did not grow.
etcd's file grew to 6.5 MiB, because nothing compacts its history.

## Limits

- With three racks, nothing moves while a whole rack is down.
- The quorums of two catalogs need not intersect if most nodes were added or drained between them. A backup from the seconds in which a log had four replicas
  has the right generation, so only the log's own nodes can show that its record is old.
- Moves raise the p99 of other logs. [Later work](paced-moves.md) paces them, and selects targets by free space.
- A log without a primary cannot be sealed, and therefore not deleted.
- While one of a client's `servers` is down, an unknown log is reported as `unavailable`, not as `not_found`.
