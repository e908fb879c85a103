# The model's nine bugs in the C++ code

A simulator that passes says little until it is known to fail on real bugs. Each bug of `spec/epoch_change.pml` was put
into a copy of one source file, one at a time, and `rwal-simulate` ran from seed 1 at commit 054909d. The unmodified code
passes these seeds. Any change to the code or the simulator changes the seed numbers.

| # | Bug | Change in `src/replication` | Check | First three failing seeds |
|---|---|---|---|---|
| 1 | Confirm without the standby | `Shipper::get_replicated_index` returns the local durable index | `two_copies` | 1, 2, 3 |
| 2 | Confirm before activation | `Replica::advance_commit_path` commits once the epoch start is replicated | `one_primary` | 1, 2, 3 |
| 3 | A restarted node is continuous | `is_log_selectable` ignores incarnations | `stop_rule` | 1, 2, 10 |
| 4 | The fence is not reloaded | `Replica::start_at_fence` uses the log's last epoch | `fence` | 136, 165, 466 |
| 5 | Activate without comparing | `EpochChange::finish_activation` repeats the swap at the new revision | `activation` | 95, 331, 397 |
| 6 | Confirm without the local flush | `Shipper::get_replicated_index` returns the standby's index | `two_copies` | 1, 2, 3 |
| 7 | Activate before synchronizing | `EpochChange::activate_if_synchronized` waits only for its own disk | `two_copies` | 1, 2, 3 |
| 8 | Rank logs by length only | `is_log_selectable` compares `batch_index` without the epoch | `stop_rule` | 188, 190, 1105 |
| 9 | Acknowledge before the flush | `Follower::send_ack_if_due` sends the log's end | `two_copies` | 1, 2, 3 |

## Bugs that first escaped

- **Bug 4** passed 3,000 seeds, even with a check that a node acknowledges nothing below a fence that it has announced.
  The check now also counts the `reserved_epoch` at the node's start. It detects the broken rule; no seed showed a lost
  commit. Acknowledgments count only from the incarnation that the epoch names, which is a second defense.
- **Bug 8** passed 3,000 seeds, even with old disks that were combined with a power loss on all nodes. It needs an old disk
  whose uncommitted tail is longer than the new epoch's log, which holds only for the first few batches of that epoch.
  The fault `reverted_truncation` now strikes at the activation: all nodes restart, and the standby gets back the disk that it
  had before its truncation.

With bugs 3 and 8, these seeds end in a node's own stop rule before a commit is lost. The simulator fails any seed in which a
node stops while the design's assumptions hold.

## The repetition for release 0.3

The simulator had been reworked since. Each bug ran from seed 1 until the first failure, for at most 1,000 seeds, which
the unmodified code passes. Bugs 10 to 17 are new. The last column is the run after the changes below.

| # | Bug | Check | First failing seed | After the change |
|---|---|---|---|---|
| 1 | Confirm without the standby | `two_copies` | 1 | |
| 2 | Confirm before activation | `one_primary` | 1 | |
| 3 | A restarted node is continuous | `stop_rule` | 1 | |
| 4 | The fence is not reloaded | `fence` | 295 | |
| 5 | Activate without comparing | `activation` | None | 26 |
| 6 | Confirm without the local flush | `two_copies` | 1 | |
| 7 | Activate before synchronizing | `two_copies` | 1 | |
| 8 | Rank logs by length only | `stop_rule` | 88 | |
| 9 | Acknowledge before the flush | `two_copies` | 1 | |
| 10 | `upload_object` stores no index entry | `progress` | 26 | |
| 11 | `upload_archive_range` stores no snapshot | `restore` | None | 28 |
| 12 | `read_batch_checksums` accepts a damaged chunk | `recycled` | 26 | |
| 13 | `delete_expired_objects` deletes one more object | `recycled` | 62 | |
| 14 | `Retention::check_expiry` ignores consumers | `retention` | 42 | |
| 15 | `Retention::is_released` recycles before archiving | `retention` | 22 | |
| 16 | `Retention::is_released` recycles before a check of the store | `recycled` | 48 | |
| 17 | `create_first_header` records no gap | `gap` | None | 88 |

- The check `recycled`, which reads every trimmed commit from the archive, was added before the first run.
- **Bug 5** needs a reservation that has not fenced the candidate. The fault `abandoned_reservation` now makes one.
- **Bug 11** escaped because no seed restored from the archive. A first check compared only the consumers, and also
  missed it. The check now requires the first epoch too.
- **Bug 17** escaped a first check of the last object's header. The check now reads every header.

## The engine host

Each bug in `HostCore` ran seeds 1 to 12 of `rwal-simulate --engines`. The unmodified code passes seeds 1 to 1,500, which
have 204,934 acknowledged transactions, 8,904 takeovers and 20,515 resets.

| # | Bug | Check of the first failure | First failing seed | Failing seeds of 12 |
|---|---|---|---|---|
| 18 | An instance is active before it has applied the end of the log | `lost_update` | 1 | 8 |
| 19 | Its own commits are delivered without the other writers' commits before them | `engine_state` | 1 | 12 |
| 20 | A pipelined engine applies another writer's commit on top of its later changes | `engine_order` | 1 | 6 |
| 21 | `discard_unconfirmed` is not called | `engine_order` | 1 | 6 |
| 22 | An unknown outcome is reported as a refusal | `refusal` | 1 | 10 |
| 23 | A commit that the prefix excludes is skipped, although the active instance applied it | `engine_state` | 1 | 6 |
| 24 | A reset does not replay the log | `engine_convergence` | 1 | 6 |

One more bug, a read of a gap that includes the instance's own next commit, made the run hang instead of fail.

The first 1,000 seeds of the unmodified code had 12 failures:

| Seeds | Cause | Change |
|---|---|---|
| 4 | `Writer::reset` timed out with the `generation_closed` of the previous generation, which ended the host | Fixed in the client |
| 1 | After `log_full` the active instance only repeated its reset. Its own consumer held the log, permanently | It reads the log between resets |
| 7 | No progress after a deadlock. In the seed that was traced, the deadlocked instance's consumer had filled the log | The workload restarts that instance after the takeover |

A pipelined engine without `commit_prefix` made no progress for 20 s beside a writer of 47 commits per second, because each of
those costs it a reset. That long run then exceeded the simulator's disk bound, which omits the documented 40 MiB, with a
snapshot of 82 KB. The final phase now stops a pipelined engine's other writer. The faults still run with it.

### Reads

Each bug ran seeds 1 to 100. The unmodified code passes seeds 1 to 1,500, with 174,664 confirmed reads.

| # | Bug | Check of the first failure | First failing seed | Failing seeds of 100 |
|---|---|---|---|---|
| 25 | The barrier's holder is not compared | None | None | 0 |
| 26 | Neither its holder nor its lsn is used | `read_position` | 1 | 99 |
| 27 | A read shares a barrier that was sent before it | `read_position` | 8 | 24 |
| 28 | A pipelined read does not wait for earlier commits | `dirty_read` | 1 | 46 |
| 29 | A read is admitted before `discard_unconfirmed` | `dirty_read` | 4 | 17 |
| 30 | A failed commit does not fail the pending reads | `dirty_read` | 4 | 12 |

Bug 25 escaped because no check required that the instance still held its name. The check `fenced_read` now does, and the
bug fails seeds 21, 32 and 94. The figure for 1,500 seeds predates that check.
