# The deterministic simulator

## Problem

The promises must hold when faults overlap and when they strike within the milliseconds of an epoch change. Tests on real
processes reach few such cases and cannot replay them.

`tests/simulation` runs the production `Node`, `LogStore`, archive code and client sessions in one thread, over a simulated
clock, network, file system, etcd and object store. A seed selects the cluster, the load and the fault mix. It runs 1.5 to 6 s of
faults, heals them, and requires progress, convergence and repair. One seed in ten then exceeds the design's assumptions to
trigger a stop rule.

```sh
build/bin/rwal-simulate --seed 1 --count 100000 --jobs 4   # fails on a violation, or if an event never occurs
build/bin/rwal-simulate --seed 68 --trace                  # replays one seed
```

## Decisions

- **The checker keeps its own log.** It records every batch that any node appends, as a tree, and which disks flushed it. A batch
  is committed when a node first acts as if it were: it confirms, serves, announces or snapshots it, or etcd activates its
  epoch. Checking only what clients receive would miss a confirmation with one copy unless that copy was then lost. Five of
  the [seeded bugs](seeded-bugs.md) fail this way on the first seed.
- **Faults aim at epoch changes.** Up to 80% of etcd writes trigger a fault within the next few round trips. Two thirds of the
  seeds use only a subset of the faults, so that those repeat.
- **One lost copy at a time.** After a bit flip, a deleted segment, or an old or empty disk, no other disk loses data until the
  node is synchronized and a copy of its disk recovers its whole log.
- **A crash interrupts a storage call.** The call in progress runs with a failure at a random file operation, which tears a write.

Seeds 30,001 to 31,000 at commit 054909d used 20 ms of CPU each, and averaged 257 confirmed commits and 3.9 epoch changes. The
profile is flat: `memmove` 12%, allocation about 15%, nothing else above 5%.

## Violations

| Check | Cause | Fix |
|---|---|---|
| Assertion in a repair | After the last segment was lost, its unscanned predecessor became current at offset 0, and the next flush overwrote it. | Such a segment is sealed. |
| `convergence` | A snapshot stored the index of the then current segment. Recovery used it without scanning, so an intact segment looked damaged. | Recovery drops the indexes of segments that it skips. |
| `convergence` | A damaged segment began before the trim position. Peers had recycled that prefix, so the repair never finished. | A repair starts at the trim position. |
| `convergence` | A flipped bit in the newest snapshot stayed unrepaired on an idle log. | The scrub verifies and rewrites it. |
| `progress` | Control records without commits were never archived. With their padding they filled a standby, and `log_full` was permanent. | They are uploaded once they could fill a segment. |
| `storage`, seeds 101291 and 108121 | Nothing rewrote a damaged copy of the identity, so a later bit flip in the other copy kept the node from starting. | The scrub overwrites a damaged copy, and convergence requires it. |
| `retention`, seed 183558 | While its truncation was pending, a full follower reported the end of a segment in its discarded suffix. The primary committed a trim at that position, which was not in the log and had an unreleased lsn. | `LocalLog` omits segment ends above its durable end. The primary now also checks a reported trim or archive position against its epoch history. |
| `convergence`, seed 7 | A spare reported no space and then lost power. With nothing to send, the primary never noticed its half-open stream. | A stream times out without acknowledgments even if nothing is in flight. |

The first fix was incomplete and 9,000 seeds did not show it: the store still zeroed the sealed segment, and the cluster then
repaired it from a peer. The reduced test in `store_damage_test.cpp` found that. Repair hides damage that the store itself causes, so
the simulator now fails if a disk that no fault has damaged reports damage. Damage that spreads on a damaged disk remains undetected.

Six failures were errors in the simulator:

- A spare appended batches that were in transit when a stop trial began. Only the nodes that must stop are now checked.
- The fault injector replaced a disk image after healing, so a stop trial restored a disk that was not old.
- The reading consumer had not registered before a second consumer released its commits.
- A deleted, unused segment counted as restored before the store had noticed. The store then flushed to the unlinked file. The
  window is real, and is the same as for a deleted current segment: it lasts until the next scrub step.
- Seed 107360: an activation reached etcd after a stop trial had erased the previous members. A node with an intact log became a
  member, so no node had to stop. The trial now first increments the record's revision, which fails swaps in transit.
- Seed 126538: a stop trial rolled both members back past an archived batch, and their new history reused that object's key. The
  object store refused the upload, as it must. Only objects from before such a rollback may now conflict, and the node gets the error.

## 100,000 seeds

Seeds 100,001 to 200,000 all passed at commit f190aca, in ten runs of 10,000. They averaged 258 confirmed commits and
3.9 epoch changes. Earlier runs of the same range found the failures that name a seed above, so this is not an independent sample.
The trim bug occurred once in about 85,000 seeds; bugs of that frequency may remain.

| Rarest events | Count |
|---|---|
| `stop.committed_batch_missing` | 1,556 |
| `stop.committed_batch_truncation` | 1,654 |
| `stop.log_before_epoch_start` | 2,029 |
| `stop.other_log_id` | 2,030 |
| `stop.epoch_above_reserved` | 2,034 |
| `store.tail_damage` | 4,941 |
| `store.repair` | 8,264 |
| `read.trimmed` | 9,772 |

## Prewriting

The simulator kept a quarter of the budget prewritten, which is more than a server under load. It now calls the server's policy. That alone
produced no `store.no_space_retry` in 600 seeds, so a new fault deletes all segments of a full disk, and the event is required.
Seeds 6,000,001 to 6,010,000 then passed on their first run, with 44,400 retries.

## Not covered

- Threads, sockets, TLS, the etcd adapter and the real file system. Each storage call is atomic with respect to the others.
- Read errors, `rwal recover` and `restore`, and adding and removing nodes.
- Latency targets, and availability while a partition lasts.
