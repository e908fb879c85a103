# Independent check of changed tests

A model developer who wrote none of these changes compared each with its predecessor.

| Commit | Test | Result |
|---|---|---|
| 2ec3afd | Both verifiers and a gap | As strict. The assertions are unchanged, and still require the gap. |
| 69de626 | Control reserve | Stricter. Without the fix of space-1, 3,800 bytes fail and 3,900 pass. The test now runs both sizes. |
| f66f0a9 | Incomplete copy | Stricter. It requires the commit, and still the error for a copy without data. |
| 3ae1a73 | Rate of consumer lists | Weaker: it no longer covered clients of 0.3. A new test bounds the rate of changes for them. Their probes have no bound, which is the recorded cost of disk-2. |
| d37125d | Damaged identity | As strict. The old damage must now be repaired, and the remedy is tested with greater damage. |
| 27b84b1 | Deny list | As strict. The same syntax is tested with long serial numbers, and short ones must be refused. |
| 32364b2 | Restore to a time | As strict. The assertions are unchanged, and the old setup must now be refused. |
| 7c56797 | History checker, client faults | The checker is stricter. The longer waits equal the documented 10 s. |
| 7c56797 | `mark_archive` | It now requires that the node starts and reports the mark. It also restarts a node that stops, which the manual allows. Only the trial's timeout limits those restarts, so it is weaker in that respect. |

## Every changed test of the simulator, the harness and the cluster

A second model that wrote none of these changes read each removed or changed line since release 0.3. `RWAL_SEED_OFFSET` gave the other seeds.
The restored forms are that model's own, and have had no further check.

### Restored

| Test | What was weaker | Now |
|---|---|---|
| `CatchesUpAThirdFaster` | The first 4 s could have a ratio of 2. The test's backlog had reached a third of its log, where pacing ends by design. The form of 0.3 fails on 15 of 60 seeds of 0.3, because each new uploader starts without a delay. | The log has 32 MiB. The time until the uploader is stable has a bound of eight undelayed objects, and two windows have the old tolerance. 250 seeds pass. |
| `mark_archive` | It restarted any stopped node, also one that must start by itself. | It restarts only a node that had started before its first read of the mark, and requires that this node stops. That was 8 restarts in 457 trials. They are the cost of [known-11](bugs/recovery/known-11.md). |
| Disk bound | The snapshot files had their whole size on top of the budget, about 8% of it. | They have the documented 5% again, plus their growth beyond the prewritten size. Simulated budgets are too small for the limits of the tables, so that growth must be allowed. |
| `ReplacesEachAffectedMemberWithoutFlapping` | The product's own checkpoint request excused `log_half_full`. | A node must hold half of its segments. |

### Weaker for a reason

| Test | Reason |
|---|---|
| `CongestedNetworkTest` | The form of 0.3 passed by its seed: 6 of 40 seeds of 0.3 have the third epoch change too. In the traced seed no acknowledgment arrived for over 1 s, after which a standby is replaced by design. At least four seeds must meet the old assertion. A smaller intake or a longer `failure_timeout` changes the number of trials, so neither gave an exact test. |
| Larger writer tables in `TakeoverTest` and the engine seeds | A disconnected writer keeps its generation for 10 s. Every earlier expiry is now a violation. |
| The two lease tests of `test_revocation.py`, with 30 s instead of 10 s | Whether a closed connection loses the lease is a race. With the lingering descriptor disabled, both passed with 30 s, and one failed with 10 s, in one run each. `TlsTest.RevokedServerDoesNotSeeTheEndOfAControlConnectionBeforeTheNextOne` now fails in 10 of 10 runs without it. |

### As strict

| Test | Reason |
|---|---|
| `test_standby_that_lists_only_the_primary_can_fail_over` | It requires health and the failover without `rwal node add`. No test covers the text "do not know each other's address" any more. |
| The script of state-2 | Its limit is half the old one, and it also requires the refusal. The header of 0.3 says that an anonymous writer opens anyway. |
| The fixture of `test_ownership.py` | The setting permits what every certificate could do before, and a new test requires the refusal of others. The client without a deny list is needed to reach the revoked node. |
| `test_seed_syncs_directory_after_it_deletes_journal` | It keeps the old requirement, and adds the order of the file's sync, the rename and the directory's sync. |
| The three replaced one-seed tests | Both `FullLogInstanceTest`s fail on all their seeds without the reserve for an adoption. The recovery test asserts its case in the report. |
| `test_lagging_follower_is_reported_and_duplicate_name_is_refused` | A duplicate is refused now. `unit/node/engine_services_test.cpp` covers its report. |
| `--keep-unverified`, `--copy-in-background`, the gap in `audit_actions.py`, the partial line in `engine_instances.py`, the wallet's ids, the releases | Each follows a documented change, and keeps or adds to its assertions. |

`ReplacesEachAffectedMemberWithoutFlapping` still runs one seed. With a halved link of the primary it fails on 5 of 20 other seeds, and on 2 of 20 in 0.3.
In the traced one, the primary first replaced the standby, and itself 3 s later.

### Regression tests that had not been seen failing

| Bug | Without its fix |
|---|---|
| runbook-9 | Both `EffectiveDenyListTest`s fail. The cluster test passed without the delay of a removal. It now requires the 10 s, and fails. |
| runbook-10 | `ClientRejectsMisspelledDenyListKey` fails. |
| runbook-11 | `RecordsTheRemovalsThatTheNodesReport` fails. |
| archive-16 | `OnlyAStartedMemberWithAnArchiveReplacesTheOwnReadOfTheMark` fails. |
| branch-9 | `DoesNotAdviseWaitingWhileTheCheckIsStalled` and `DoesNotAdviseWaitingInAnOutageOfTheChecks` fail. `...OfTheStore` passes, because the uploads stall too. |

`ArchiveGapTest` adds the simulator's missing archive faults: a late start, and the loss of an object after a gap without a restart. It passes on 124 seeds.
One of its eight cases fails without the fix of [archive-6](bugs/archive/archive-6.md). The random seeds still have neither fault.

### Tests of the last fixes

| Test | Result |
|---|---|
| `CorrectsPrefixThatSelectedNoCommit`, `ReplacesUnusedPrefixUntilItSelectsCommit` | Removed with the correction that they tested. Their successors require the refusal, and equal selections in 2,000 random histories. |
| The scripts of owner-1, -2 and -6 | They also accept a refusal, so they no longer reach the trim or the pause. `UntrimmedLogTest` requires that refusal, and that the safe cases start. |
| The fixture of `test_restore_proofs.py` | As strict. It deletes only objects that its tokens do not cover. |
| `FindsTheFirstCommitAfterAGapByItsTime` | It failed on 4 of 24 seeds, because a second trim discarded the commit that it searched. It now lets that trim pass first. 80 seeds pass. |

## The wallet's regression tests

Each of 38 parts of the wallet's fixes since release 0.3 was disabled by itself. Six went unnoticed, and five got a test: the header
check after an overwrite, the separate rows of distant ids, the lock on the path, the window of a running instance, and the reserve
of descriptors. The limit on unfinished handshakes still has no test that fails without it alone, because the handshake's timeout
has the same effect 10 s later.
