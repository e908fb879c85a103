# Checks of the engine host on a running cluster

These checks use only the public API. They first ran
against the host of 0.2, with an `is_active` that always returns true, since programs for 0.2 make no such check.

| Check | Host of 0.2 |
|---|---|
| `engine_ownership_test.cpp`, `engine_lease_test.cpp` | All 6 tests fail |
| `engine_state_test.cpp` | 4 of 6 fail. The tests of a concurrent writer and of an exception during a save pass. |
| Shared balances through faults | A stale read sets a balance of 53 to 1 |
| A restore under another name | No result after 90 s |

The benchmarks ran on a busy machine with 8 cores, one release after the other. The takeover had 5 trials on 0.2 and 10 now.

| Measurement | Host of 0.2 | Now |
|---|---|---|
| `engine-other-writer`: commits/s alone | 818, 865, 825 | 1,079, 906, 828 |
| The same, beside another writer | 20, 20, 20 | 765, 566, 609 |
| `engine-lagging-follower`: median gap | 4.5 ms | 6.4 ms |
| The same, worst gap | 5.4 ms | 14.7 ms |

Two guesses were wrong:

- The lagging follower never won a trial of that benchmark on 0.2, so the benchmark shows only that the takeover is fast.
  `CurrentFollowerTakesOverBeforeLaggingFollower` lets the lagging follower observe the lease first, and fails on 0.2.
- Without validation, the RocksDB example stored no part of an invalid batch when it closed. We did not reproduce a flush
  that overlaps the failed write. The example now validates each batch, so that it does not depend on that timing.

## Other cases of each kind

This list was compiled afterwards from the existing tests. It records what they cover, and no separate search. A test for another
case may pass on 0.2 too, or use a call that 0.2 lacks. `wrong-answer-tests.md` has the findings of the reviews, and
`seeded-bugs.md` the bugs that the simulator must detect.

### A decision from stale state

| Case | Test |
|---|---|
| Reported: a follower calls `commit_records` | `CommitOnFollowerEndsItsHost` |
| Reported: a request arrives during the takeover | `IsActiveOnlyAfterAllEarlierCommitsAreApplied` |
| A follower confirms a read | `ReadOnFollowerEndsItsHost` |
| A replaced instance confirms a read | `ReadFailsAfterTakeover` |
| A read shares a round trip that began before it | `ReadSharesOnlyBarrierThatIsSentAfterIt` |
| A read precedes the application of another writer's commit | `ReadWaitsForCommitsOfOtherWriters` |
| A pipelined read has seen a change whose commit fails | `FailedCommitFailsReadsOfPipelinedEngineUntilDiscard` |
| A pipelined commit depends on such a change | `PipelineRefusesSuccessorsUntilEngineHasDiscardedThem` |
| Two followers take over from the same instance | `OnlyOneTakeoverOfAnObservedHolderSucceeds` |

### Instances that apply different commits

| Case | Test |
|---|---|
| Reported: another writer uses the prefix | `AllInstancesApplyPrefixedCommitsOfOtherWriters` |
| Reported: a follower has another prefix. Also its restart, and `replay_log` | `InstanceWhosePrefixSkipsCommitsOfActiveInstanceEnds` |
| `replay_log` has no name, or a mistyped one | `ReplayWithoutCorrectNameSkipsNoCommitOfEngine` |
| An engine without a prefix commits concurrently with another writer | `EngineWithoutPrefixAppliesConcurrentCommitsOfOtherWriterInLogOrder` |
| Many threads commit, and some commits are refused | `AppliesConcurrentCommitsInLogOrderAndFailsOnlyOversizedOnes` |
| `apply_commits` reports more commits than it received | `CountAboveGroupSizeEndsHost` |
| A checkpoint is from another log, or beyond the end | `RefusesCheckpointOfAnotherLogOrBeyondItsEnd` |
| Shared balances through random faults, on a cluster | `test_instances_have_equal_states_with_every_acknowledged_change` |
| The same in the simulator | `FixedSeedsPassAndReachEveryEvent` |

### A consumer of another owner

| Case | Test |
|---|---|
| Reported: two engines derive one consumer name | `RefusesConsumerOfAnotherEngine` |
| Reported: eviction of `wallet-export`. Also another engine's consumer, and one adopted without an owner | `EvictsOnlyConsumersOfOwnInstances` |
| A consumer changes its engine after a removal | `ConsumerBelongsToOneEngineUntilItIsRemoved` |
| An instance adopts its consumer in a full log | `InstanceAdoptsItsConsumerWhileTheLogIsFull` |
| The evicting instance lags itself | `EvictsOnlyBelowItsOwnRecordedConsumer` |

### A missing, needless or slow takeover

| Case | Test |
|---|---|
| Reported: a lagging follower competes | `CurrentFollowerTakesOverBeforeLaggingFollower` |
| Reported: a deadlock while the loop commits | `BlockedApplyEndsLeaseWhileLoopCommits` |
| Reported: a deadlock while the loop stops | `BlockedApplyEndsLeaseWhileLoopStops` |
| Reported: a checkpoint blocks `apply_commit` | `CheckpointThatBlocksApplyKeepsLease` |
| A deadlock while the loop keeps running | `BlockedApplyEndsLeaseAlthoughLoopRuns` |
| A fenced instance still renews its lease | `DoesNotPublishFencedInstanceThatStillRenews` |
| A connected follower makes no progress | `FollowerWithoutProgressIsNotCurrent` |

### A checkpoint with a partial update

| Case | Test |
|---|---|
| Reported: `apply_commit` throws during a save | `ExceptionFromApplyDuringSaveStopsSavesAndConsumer` |
| It throws while no save runs | `ExceptionFromApplyEndsHostWithoutCheckpoint` |
| The exception is no `std::exception` | `ReportsAnExceptionOfAnyType` |
| A save fails | `AdvancesConsumerOnlyAfterSuccessfulSave` |
| RocksDB receives an invalid batch | `test_rocksdb_stores_no_part_of_invalid_batch` |

### A long or unbounded wait

| Case | Test |
|---|---|
| Reported: a restore under another name | `test_commit_in_flight_during_restore_under_another_name_has_unknown_outcome` |
| Reported: the commit rate beside another writer | The benchmark `engine-other-writer`; no test asserts a rate |
| A commit outlasts its timeout | `CommitThatOutlastsItsTimeoutGetsDefiniteResult` |
| The same with a callback | `CallbackThatOutlastsItsTimeoutGetsDefiniteResult` |
| The host stops with pending callbacks | `StopWaitsForEveryCallback` |
| The writer's reset fails with `log_full` | `ReadsLogWhileResetFailsWithLogFull` |
