# The catalog, placement and moves

[docs/many-logs.md](../docs/many-logs.md) describes the behavior. This file records the reasons and the limits.

## Design

- **The catalog is intent.** A log's epoch record alone decides who may confirm commits. No decision of the
  controller can therefore lose a commit, and two controllers at once only waste copies. That is why the
  controller needs no lease: it is the first reachable active node, provided that it reaches a majority.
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
- `rwal-simulate --moves` runs the controller and the removal under all faults of the simulator. It does not
  delete logs or restore etcd; `tests/cluster` has those cases. Its first 2,000 seeds found no loss, but two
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

## Limits

- The controller balances the numbers of replicas and roles, not bytes or load. It has not been timed with
  hundreds of nodes.
- With three racks, nothing moves while a whole rack is down.
- `rwal recover`, `rwal reinstate` and a restore in place refuse a catalog log. The archive does not record a
  log's settings.
- A log without a primary cannot be sealed, and therefore not deleted.
- A starting node waits 2 s for the generations of a majority, and then trusts etcd. A replaced pair that is cut
  off from all other nodes, with its old disks and an old backup of etcd, can then start.
- An abandoned reservation keeps a moved replica on its source until the log's next epoch change.
- A node that changes its address while it is a member of a catalog log's epoch stops that replica.
- While one of a client's `servers` is down, an unknown log is reported as `unavailable`, not as `not_found`.
