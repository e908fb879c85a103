# Independent check of the tests changed since release 0.4

A model that wrote none of these changes read each changed line of the existing tests, from 00feb70 to e7cd48c. No existing file of `tests/fault` changed,
and no test file was deleted. Renames, added assertions and the change from format 3 to 4 are not listed. The model's own changes have had no further check.

| Test | Change | Verdict |
|---|---|---|
| Scripted simulator scenarios | Their writers did not connect to the standby, unlike production writers. | Restored, see below. |
| `TrialBackoffTest`, now `SymptomBackoffTest` | It sampled 38 periods of congestion instead of 257. It requires four changes only for periods above 1,100 s, and not for all. | The 257 periods below 30 minutes are restored, and pass. It was weaker for short periods. The delay now counts from the last change, and the test again requires four changes for every period. |
| `client/python-signal-drops-commit` | The loop with `next(reader)` is gone, and known-43 is no longer open. | **Weaker.** That loop can still drop a commit at a signal. `docs/clients.md` now advises against it. |
| `ScatteredIdsExpireNoIdOfCounter` | 100,000 ids instead of 200,000. | **Weaker** by design: the window now holds the last 131,073 pages, so enough scattered ids expire the counter's receipts. |
| `IdWindowTest` | Each id is repeated at once, and not after up to 1,000 others. The window has 64 pages. | **Weaker** for the lifetime of a receipt. Stricter otherwise: no unused id may be refused. |
| Six `LedgerTest`s of id admission, `wallet-occasional-ascending-ids-expire-counter --single`, `test_wallet_integrity.py` | Removed or inverted with the refusal of distant ids. | As strict. Every unused id must now be accepted. |
| Two `RecyclingCheckTest`s | `log_full` must show in 75 of 100 samples, instead of at one instant. | As strict. The advice is checked in all samples, and `first_lsn` as before. |
| `SlowTransferTest` | The spare fails 10 ms after the writer starts. | As strict. The spare is still down when the standby is killed. |
| `SlownessTest` | Its helper tests the standby before the primary. | As strict. The expectations are unchanged. |
| `FailoverPolicyTest` | `select_pair` replaces `rank_partners`. | As strict. The same nodes must be selected. |
| `LoopSelectorTest.KeepsWritersOffTheStreamLoop`, `StreamTest` | The stream loop no longer exists. | As strict for what remains. |
| `WriterOwnershipTest`, `test_revocation.py`, `security/renewal-ends-engine` | Instances with different certificate names need `writer_certificates`. | Stricter. The old cases run on an engine of 0.4, and new ones require the refusal. |
| `engine_state_test.cpp` and six scripts | They set `previous_commit_prefix`. One test writes the checkpoint of 0.4 itself. | As strict. Without the option the start is refused earlier, which new tests require. |
| `test_security.py`, `AuthorizationTest` | A plain checkpoint needs the role `consume`. | As strict. `consume` must be denied commits and the checkpoints of engines. |
| Tests that issue a certificate again | They delete the old files first. | As strict. A new test requires the refusal to overwrite. |
| `test_deleted_files.py` | The 20th `getdents64` fails, instead of the 14th. | As strict. The scrub must still report the error. |
| `test_previous_release.py` | The discovery test is gone. | As strict. It was skipped for every release after 0.2. |
| `test_reproductions.py` | A list selects the cases of CI. | No case is newly open. Four that were open and are now closed run only in the extended suite: engine-21, handover-2, known-43 and takeover-4. |
| `CalibratedCluster`, which is new | Its log has 32 MiB instead of 8. | As strict. The limits are unchanged, and only an unrelated `log_full` is gone. |
| `MemoryFileSystem` | A power loss tears unsynced writes. Opening a file syncs it. | Stricter. The real `open_file` also calls `fsync`. |
| `SimulatedEtcd` | The timeout is the greater of 500 ms and seven times the latency. | As strict. The latency of existing scenarios is at most 10 ms. |
| The simulator's network, faults and checkers | They cover channels, the volume and several logs. | As strict for the initial log. `stream.parallel_connection` counts fewer messages. |

## The connection to the standby

Every simulated writer of the initial log now connects to the standby, and the option is gone. That change is part of 7afae53, whose subject omits it.

The six failures of [cluster-client.md](cluster-client.md) could not be traced, because their builds and names were not kept. With the connection, all 509 simulator tests,
many-log seeds 1 to 60, 200 random seeds and 100 engine seeds passed. So the question became whether it changes how often tests fail with other seeds (`RWAL_SEED_OFFSET`).
The two builds also differ by a few minutes of other commits.

| Tests | Without | With | Cause |
|---|---|---|---|
| The tests without `Seed` in their name, at 8 offsets | 4 failures, at 3 offsets | 11 failures, at 3 offsets | The next three rows. Nine share one fixture and offset. |
| `EarlyFailoverTest`, `FalseSuspicionTest` | 1 | 10 | The consumer `backup` fills the log of 8 MiB, so commits get `log_full`. With 32 MiB, they pass at 16 of 16 offsets. |
| `NewLogIsWritableSoonAfterItsMembersKnowIt` | 1 | 1 | In the trace, the first epoch waited until the spare had started, 190 ms later. |
| `SecondsUntilFullCountsThePaddingOfSmallFlushes` | 2 | 0 | The estimate is 10 to 11% too high, against a tolerance of 10%. |
| The two takeover times of `TakeoverTest` and `DiscoveryTest`, 240 runs | 24 | 26 | Mostly the same seeds. Not traced, and not compared with 0.4. |

None of these failures points to the connection. They show that any change that shifts the random draws can fail a scripted test.

## Removal, deletion and batched etcd requests

The same model read `ReplicaRemover`, the deletion of a log, `MetadataBatcher` and the rebuild of the catalog for a lost commit or two primaries.

- **Fixed.** `rwal etcd rebuild` counted at most one silent node that the catalog no longer lists for a log, and none beside a silent listed node. Such a node can
  still be a member. If etcd's catalog was current and only the record was lost or stale, two silent nodes could be the pair of a later epoch, beside which the rebuilt
  record permitted a second primary. Each silent rack now counts. This was found by reading, and has a unit test, but no reproduction on a cluster.
- **Open.** A node holds its reservations for a stale etcd only once a read of the catalog has confirmed it. After a peer reports a higher generation, swaps continue
  until that read returns. This matters only after etcd was restored from an old backup.

## A later change

`RecurringStallTest.StandbyThatStallsOrPausesInEachSecondIsReplaced` failed in GCC's build, and at 4 of 24 seed offsets, with a commit of 24-28 ms.
The trace of such a run showed the cause: the simulated consumer let the log of 8 MiB fill, seconds after the standby had been replaced. Runs without any stall had
such commits too. The log now holds all commits of the test, which also requires that none is refused. Its limit, timing and seed are unchanged. It passes at 60 offsets.

## Second check, from 5af9a3b to a8db4461

Another model that wrote none of the changes read each modified or deleted line in `tests`, `spec`, `tools/bench`, `scripts/bench`, `benchmarks` and `src/platform`.
It also read the later changes to the new simulator and balancing tests. Its runs used Clang. Its own three changes have had no further check.

### Restored

| Test | Change | Now |
|---|---|---|
| `LoadBalancingTest` | 400 logs instead of 1,000, and then an imbalance of 1.25 instead of 1.15 after nodes join. | 1,000 logs and 1.15 again. The results are 1.10, and 1.12 beside a hot log. With 400 logs they were 1.13 and 1.152. |
| `test_one_log_is_restored_to_an_earlier_commit_and_keeps_its_evidence` | A reader from before the restore replaced the writer, so nothing required `log_mismatch` for a stale commit. | It has both. The commit fails only at its timeout, which is now 10 s instead of 60 s. |
| `NodeProcess::send_with_priority` | No checker saw a message on a connection without a hello. | Such a message is a violation. None occurred in the scripted tests, 1,000 random seeds, 150 engine seeds, 116 many-log seeds and 76 seeds with moves. |
| `NodeWithoutCommitsWaitsForMostOfFailureTimeout` | The pause was 120 ms instead of 180 ms, because an idle cluster changed the epoch after a pause of 150 ms. | 1a5aec09 fixed the failure detector and restored 180 ms. |

### Weaker

| Test | Change | Effect |
|---|---|---|
| `LogsLeaveADiskWithShortStallsWithinThreeSeconds` | A further writer commits every 5 ms. | With only the original writers, each every 100 ms, the logs leave after the fourth stall instead of the third, at the default seed and 2 of 8 offsets. |
| The disk model | `allocate_range` is free, and so is the first write to an allocated block. | Each write and sync is charged as before. But a real sync also writes the file system's metadata there. The model therefore overstates the gain of [growth without zeros](volume-flushes.md#growth), and the writes for each stored byte omit that metadata. |
| `spec/volume.pml` | It was unchanged at first, although recovery continues after one damaged journal entry. | It now models that rule, and `reports_damage` is stricter. |
| `test_offline_commands_refuse_unknown_log` | `restore` is no longer among its commands. | It supports catalog logs now, but this test no longer gives it an unknown name. |

### As strict

| Test | Change | Reason |
|---|---|---|
| `TakeoverTest`, `DiscoveryTest` | With slow disks, the limit is 460 ms instead of 100 ms, and a second spare may lag. The table has 64 generations instead of 16. | None of the eight seeds has slow disks, and all 56 tests also pass with 16. Only other seed offsets get the longer limit. |
| `SlowLinkTest` | None. | Its failure under GCC was fixed in the throughput monitor. |
| `SymptomBackoffTest` | Four changes for every period. | Stricter. |
| `LoadBalancingTest`, its times | 7 s instead of 14 s without a move. | The delay is now 8 s instead of 15 s. Two allowances of two late moves are zero again. |
| `RolesLeaveBusyNodeOnlyOnceItsLogsAreSlow` | Its writers are faster. | A lightly loaded node no longer counts as congested. The expectations are unchanged. |
| The check for lost wake-ups | It skips a replica in the queue of reconnections. | That queue is part of the node's deadline, and gives each entry a tick. |
| The moves of the simulator | Deleted logs need not converge. | Stricter: their replicas and tombstones must disappear, and an abandoned reservation no longer excuses a remaining replica. |
| The volume's damage tests | The test in which every store reports damage flips two entries instead of one. | Two new tests require that one damaged entry never shortens a log without a report. |
| `VolumeConcurrencyTest`, `VolumeModel` | They also accept a result that has only the durable end. | Each end is still compared, and damage needs a whole state. |
| `test_wallet_integrity.py` | 1,024 more payouts precede the expiry. | The wallet expires receipts one request later. Each payout's result is now checked too. |
| `etcd-remedy-restarts-last-member` | It no longer restarts the nodes. | It follows the new remedy in `docs/etcd.md`, with the same timeout. The old remedy is not shown to work. |
| `cases.toml` | Three cases are no longer expected failures. | Stricter. |
| `test_log_that_lost_both_members_is_recovered_and_can_be_reinstated` | `log stop` beside paused members needs `--assume-stopped`. | Stricter: it must fail without that, and `recover` must still refuse. |
| `LoopBalancerTest.KeepsSocketsAwayBetweenBurstsOnlyWhilePolling` | Six more bursts, and 15 intervals to recover instead of 10. | It follows the new rule for polling. One burst must now have no effect. |
| `ChannelTest`, `CoalescerTest`, `FailureDetectorTest`, `MetadataBatcherTest`, `FailoverPolicyTest` | They follow changed constants. | The comparisons are still exact, and the detection times are shorter. |
| `rwal bench` | It submits more often, reads every 2 ms instead of 0.5 ms, and can run in parts. | Latency still counts from the scheduled arrival, and an unconfirmed commit as infinite, also in `scripts/merge-bench`. The verifier is unchanged. |

`rwal bench --logs` now gives a client one network thread for each 125,000 commits/s, so two under the platform load. The library's default is one.

## Third check, from 895760f5 to 170bbd71

A model that wrote none of the changes read each modified or deleted line in `tests`, `benchmarks`, `tools/bench`, `scripts/bench` and `src/platform`, and the later changes to new test files.
Its own changes have had no further check. One is to `ConsumerClient::check_tail`, which now skips a reader with untaken batches, as it already did for a second after they are taken.

### Restored

| Test | Change | Now |
|---|---|---|
| `SlowFlushTest`, which is new | b6a3e0a2 raised its limits from 600 ms to 1 s. | 600 ms again, which passes under GCC and Clang. Five of 61 seed offsets fail, two of them also at 1 s: see [the promise check](promise-check-0.5.md#check-of-the-changes-for-speed). |
| `benchmarks/run 'cluster-*'` | Lagging consumers replaced held checkpoints, so no volume grows during a task. Only the drain kept the old load. | Each task that had the old load has it as `NAME-growing`. Those cases were not run. The cases without that suffix remain easier than before. |

### Easier, and not restored

Figures from these are not comparable with earlier ones, and a table that uses them must say so.

| Benchmark | Change | Effect |
|---|---|---|
| `scripts/bench --logs`, `cases/shared_volume.py` | The load waits until each volume has prewritten up to 1 GiB. | It omits the first growth. The initial log always had such a wait, and the disk model now charges more for growth. |
| `binding-java`, `binding-go` | All runs share one cluster, after a run that is not counted. | It omits the growth of the volumes, for both sides of the comparison. |
| `rwal bench --logs` | The verifying threads have SCHED_IDLE. | They delay the nodes of the same machine less. They still verify every commit. |
| `cases/many_log_archive.py` | It prefaults the memory of tmpfs. | It omits the page faults of the host. |
| The Go generator | Its queues are bounded. | Shorter garbage collections. A wait for a queue counts as latency. |

### As strict

| Test | Change | Reason |
|---|---|---|
| The disk model | It has an asynchronous sync, and charges a second `flush_delay` for allocated space. | Stricter. A started sync ends no earlier than a blocking one, and a power loss tears its writes. |
| `MemoryFileSystem` | It has a started sync. | Its writes stay unsynced until the wait ends. |
| `test_stale_catalog.py` | It is no expected failure any more, covers `stop`, and reads for 2 s instead of 10 s. | Stricter: the read must fail, and the earliest moment is the critical one. |
| `cases.toml` | Open bugs are strict expected failures, and known-41 is closed. | Stricter. |
| The many-log and move scenarios | Half have progress ticks and held batches, or paced catch-ups. | Stricter. The new draws follow the old ones. |
| `ArchiveGapTest` | It waits for an unchecked object. | It threw an exception without one. The expectations are unchanged. |
| `InputRotationTest`, two `RoundPacerTest`s | Deleted with their code. | `InputSchedulerTest` has the cases of starvation. That unread input is not deferred is now a rule of `SocketRouter`, without a unit test. |
| `CoalescerTest`, `FailureDetectorTest`, `TickScheduleTest`, `MetadataBatcherTest`, `BackgroundEventQueueTest`, `LoopBalancerTest`, `rwal-volume-load` | They follow changed rules and constants. | The comparisons are still exact. |
| `LogPlanTest` | A client of `rwal bench --logs` has one network thread instead of two. | That is the library's default. |
| `test_sequential_serial_numbers.py` | It waits until every node refuses the certificate. | Stricter. |
| 846820e4, `LoadBalancingTest` | 1,000 logs, an imbalance of 1.15, and fewer than 800 changes instead of 400. | That is 0.8 for each log instead of 1. |
| 846820e4, `test_log_recovery.py` | It adds a writer from before the restore. | Stricter. |
| 846820e4, `NodeProcess::send_with_priority` | A message without a hello is a violation. | Stricter, and it only throws. A hello of the whole node or of an unknown log still exempts its connection from the checkers. |
| 895760f5, `foreign-record-prevents-rebuild` | It waits for a writable log before the rebuild that it checks. | The result of that wait is ignored, so the checked rebuild and its expectation are unchanged. |
