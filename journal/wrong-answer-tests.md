# The test of each wrong answer of 0.2

Each test was read against its expected result. The last column is a run on a build of 539d3a0, without the setting
`min_archive_retention`, which 0.2 refuses. engine-host-checks.md has the runs of the engine tests.

| Case | Test | On 0.2 |
|---|---|---|
| A commit on a follower | `CommitOnFollowerEndsItsHost`, `IsActiveOnlyAfterAllEarlierCommitsAreApplied` | Fail |
| Another writer with the prefix | `AllInstancesApplyPrefixedCommitsOfOtherWriters`, `test_tutorial_prints_what_it_shows` | The first fails |
| Another `commit_prefix` | `InstanceWhosePrefixSkipsCommitsOfActiveInstanceEnds` | Fails |
| One consumer name for two engines | `RefusesConsumerOfAnotherEngine` | Fails |
| Eviction of another consumer | `EvictsOnlyConsumersOfOwnInstances` | Fails |
| A lagging follower | `CurrentFollowerTakesOverBeforeLaggingFollower`; benchmark `engine-lagging-follower` | The test fails |
| A deadlock in `apply_commit` | `BlockedApplyEndsLeaseWhileLoopCommits`, `BlockedApplyEndsLeaseWhileLoopStops` | Fail |
| A checkpoint blocks `apply_commit` | `CheckpointThatBlocksApplyKeepsLease` | Fails |
| The rate beside another writer | Benchmark `engine-other-writer` | 20 commits/s |
| A partial update | `ExceptionFromApplyDuringSaveStopsSavesAndConsumer`, `CheckpointHasNoPartOfCommitThatFailedToApply`, `test_rocksdb_stores_no_part_of_invalid_batch`, the tutorial's test | The first fails |
| A restore under another name | `test_commit_in_flight_during_restore_under_another_name_has_unknown_outcome` | No result |
| A forged expiry | `test_expiry_record_after_the_token_is_a_loss` | Exit status 0 |
| A forged time run | `test_time_run_that_only_a_header_states_is_detected` | `intact` |
| Two branches | `test_read_uses_the_branch_of_the_token`, `test_documented_commands` | The first names no branch |
| A cutoff in the future | `test_cutoff_within_the_nodes_min_archive_retention_is_refused` | Deletes the archive |
| A reset to the past | `test_commits_before_a_reset_to_the_past_are_kept_and_found` | Deletes both commits |
| A slow clock | `test_one_wrong_clock_of_three_does_not_move_commit_times` | Equal times |
| A copy and its source | `test_copy_resumes_after_a_restart_and_then_needs_no_source` | Reports no dependence |
| Object Lock | `test_expiry_deletes_all_versions_and_ends_before_a_locked_object` | Reports a deletion |
| A moved archive | `test_moved_archive_serves_and_expires_the_history_below_its_missing_objects` | `loss` for lsn 1 |
| `RWAL_CONFIG` | `test_config_option_wins_over_the_environment` | Reads the variable's file |
| `node add` | `test_node_add_of_a_removed_node_fails_without_a_primary` | Exit status 0 |
| The deny list | `test_status_names_a_deny_list_line_with_two_entries`, `NamesInvalidLine` | The first gets no problem |
| The upgrade from 0.1 | `test_status_advises_no_override_while_the_live_log_is_archived_again`, `AdvisesTheOverrideOnlyIfTheArchiveIsStalled` | The first gets the advice |

| Property | Test |
|---|---|
| Any alteration of an archive | `test_each_alteration_*`: 100 seeds with one branch, and 40 with two and a restore |
| Shared balances on a cluster | `test_instances_have_equal_states_with_every_acknowledged_change` |
| Shared balances in the simulator | `EngineSimulationTest.FixedSeedsPassAndReachEveryEvent` |
| Data of 0.2 | `test_release_data.py` |
| A rolling upgrade and a rollback | `test_previous_release.py`, which needs a build of 0.2 |
| The checks themselves | open-seeds.md, seeded-bugs.md |

## The partial update

The first test of that row passed on 0.2, because it let the consumer advance to the position of the overlapping save. That save may hold
a partial update, so the test now requires that the log releases nothing for it. Built against the library of 0.2, it fails.

No test can show the double application with the programs of 0.2. It needs an engine that only the contract of 0.2 allowed:

| Program of 0.2 | Why it stores no partial update |
|---|---|
| Tutorial | Its only call that throws, `std::stol`, precedes both assignments. |
| Wallet | A failed entry changes the ledger in memory, but a checkpoint reads only the entries that succeeded. |
| RocksDB | A failed write makes each later flush fail. With four kinds of invalid batch beside a loop of flushes, 0 of 100 trials stored a part. |

## Other cases of these kinds, from a second review

| Case | Result |
|---|---|
| Another program's file among the markers, objects, snapshots, or fork, copy or supersession marks | Now ignored. An empty file decoded as the cancellation of a supersession. |
| A reader without a start, when no commit is retained | The node now sends its first retained lsn. The reader does not fix its start there, because the next node may have trimmed more. |
| `rwal read` with only an end, or with `--archive`, on such a log | Now `trimmed`, and an empty success |
| A mistyped name in `engine active` | Now `not_found`. A watch only warns, and the libraries report no instance, because they may start before the engine. |
| A mistyped name in `engine retire`, `consumer remove`, `consumer assign`, `writer remove` or `node purge` | Already `not_found` |
| `rwal-wallet seed` from an empty file, a database at lsn 0 or one with wrong balances | Now refused |
| The tutorial's refusal of a withdrawal on a fenced instance | It used a stale total, and now calls `confirm_read`. |
| A forged engine table in a snapshot | A proved restore already rebuilt it. The tests did not compare it, and now do. |
| A proof from a time after an expiry, in format 2 | It stays `trimmed`: without a time table, nothing bounds the expired times before a reset. |
| `rwal verify` while a log of 0.1 is partly archived again | It reported the link of a new object within the legacy history as corruption. That link must now name its predecessor. |
