# The promise check of release 0.2

A model that had written none of the system extended the check, reviewed the changed tests and wrote the fixes below.
[The check of 0.1](promise-check-0.1.md) covered crashes, partitions and disks under C++ clients. Most later wrong answers came from what it had
left out: the operator, the other clients and forks.

## Design

| Option | Result |
|---|---|
| Add branches to the C++ recorder and checker | Its 48-byte events and its one array by lsn assume one log. Five more clients would each need an encoder. |
| One history for each branch | No rule could compare a printed bound, or an engine's state, with the previous branch. |
| **A second history of JSON events, at a low rate** | Chosen. Every client and command can append to it. The C++ history keeps the high rates, and gets the actions that must not fork. |

- No reader sees all of a branch that is destroyed, so a branch is the union of all reports. A report at or below a fork belongs to the
  ancestor, where a conflict is `false_bound`.
- The `rwal` command prints no `log_id` with an outcome. Its events belong to the current branch, and are only counted if they span a fork.
- `writable` and `can_fail_over` are tried: 6 s after up to three faults, the driver commits, kills a member, restarts nothing, and commits again.
- The Python client raises `KeyboardInterrupt` from a timer, but only inside the package. Elsewhere the recorder itself would lose a result.

## Violations

Reading each caveat of the docs as a suspected fault found these. Each was reproduced by its test before the fix, except 5, which its authors had reported.

| | Steps | Wrong answer | Fix | Test in `tests/cluster` |
|---|---|---|---|---|
| 1 | `rwal reinstate` while the restored log runs | Exit status 0, and neither log is superseded | It probes and supersedes the last successor. | `test_successor_logs.py` |
| 2 | A second `rwal restore --log-id` of a superseded log | Exit status 0 beside the running first one | The same | `test_successor_logs.py` |
| 3 | Recover, restore under a new name, and recover from an older directory | Exit status 0 beside the running restored log | The log in etcd's key is checked for a successor too. | `test_successor_logs.py` |
| 4 | An engine's stale lsn equals the log's end, so it opens a reader and reads nothing | No `log_mismatch` | `open_reader` checks the position. | `test_unread_positions.py` |
| 5 | Restore or recover a log of 0.1 with other addresses | A refused connection at the new address passed as a stopped node | A member without a recorded address needs `--assume-stopped`. | `test_release_data.py` |
| 6 | `rwal init` after etcd is lost | A second log at lsn 1 in the same archive, which knows of no fork | Refused if the archive has commits under that name. | `test_operator_mistakes.py` |
| 7 | etcd is lost, and `rwal etcd rebuild` gets the configuration of copied directories | The copies get the record of a running log | Refused if a node also runs at the address in its log. | `test_operator_mistakes.py` |
| 8 | `rwal read --archive --to-time` beyond the archive's end | Exit status 0 for an incomplete period | Exit status 1 after the archived commits, as `rwal read` without a primary. | `test_operator_mistakes.py` |

**9. A reinstated log accepted the lsns of the restore that it undid.** This followed from writing the rule `wrong_state`: the old log's
history shows no fork. A marker in the archive would need the archive at each start, and the command cannot write to all data directories.
So it puts the branches into etcd's record, and the next epoch start copies them into the log. `rwal etcd rebuild` derives them again.
Before the fix, a run with one reinstatement violated `wrong_state` six times. `test_successor_logs.py` has the test.

**10. A node that was short of CPU stayed unavailable.** Two runs with five nodes and TLS failed `incomplete_run`: for 60 s no node answered, and each logged
about 20 connections per second that were not established in 10 s. A node ran the whole handshake for each connection whose client had already left. After
1,000 of those, a node answered in 8 to 11 s on the busy machine, with or without the limit on handshakes below. It now closes them unread. `transport_test.cpp` has the test; the delay was not measured again.

**Not fixed: peers reconnect without a backoff.** A node replaces its three connections to a silent peer every 500 ms, so without enough CPU no handshake ends.
At a load average of 20 to 65, five nodes with TLS twice failed to settle at their start after fix 10, and a third run was ended in that state. That cause is inferred from the code.
An interval that grows to 2 s let six nodes on two shared cores elect a primary in 1.5 s instead of 8 s, in one trial. On one shared core neither version elected one in three trials.
It would also delay the return from a partition, so it was left out, and the CPU is a listed assumption.

For 4, the first idea was a check in `open_writer` alone. It misses an engine that opens its writer first, and an audit that opens none.
An engine that never passes its lsn to any call cannot be checked: refusing every named writer on a forked log would also refuse each new engine. That is an assumption.

A sent commit of an engine host waits without limit after a restore under another name, because a node of another `log_name` is `unavailable`
and not `log_mismatch`. The header says that it waits, and a final error there would let one misplaced node end an engine. The recorder restarts the engine.

## Review of the changed tests

The comparison was with `b4ac774`.

| Tests | Finding |
|---|---|
| The merged recorder and checker, against both old ones | As strict in each rule, limit and workload that [their journal](one-harness.md) lists. The random faults keep their kinds and weights. |
| `tests/fault` | As strict. The raw frames are those of protocol 2. |
| `tests/simulation` | As strict. Stops are allowed only inside the new trials. The second writer of each connection had no check of progress, and now has one. |
| `DeliversWakeupBetweenSlowSockets`, deleted | **Weaker, and the behavior was lost too.** It guarded the fix of a late outcome in 0.1. Its successor failed: one round ran up to 32 TLS handshakes before a due timeout. A round now defers them after 1 ms. |
| `thread_pool_test.cpp`, deleted | Most of it tested a removed policy. Its tests of order, blocked output and shutdown across threads are restored in `socket_loop_test.cpp`, and pass. |

The stricter simulator also gave `trimmed` for a retained time in seeds 293 and 361: a reseeded node searched before it had copied any retained commit.
It now answers `unavailable`.

## The fuzzer

`node_fuzzer` sends the decoded messages, as a client, to both nodes of a simulated pair, and then requires a confirmation for another client.
It is a separate target, because starting a pair for each input would slow the parser's fuzzing. Peers' messages arrive only on a client's
connection, since nodes are assumed not to be malicious. Ten minutes under ASan and UBSan ran 53,356 inputs and found nothing.

## Runs

The machine had a load average of 15 to 80 on 8 cores throughout. These runs preceded the last fixes.

| Workload and options | Faults | Result |
|---|---|---|
| `clients`, seeds 1 and 2 | Not counted | `incomplete_run`: the engine waited after a restore, as described above. |
| `clients`, five nodes, seed 3 | Not counted | `incomplete_run`: the library was rebuilt during the run. |
| `load`, seed 4, tolerance 2 s | 104 | No violation |
| `clients`, S3, from 0.1, seed 5 | 59 | No violation |
| `clients`, only forks, audits and expiry, seed 6 | Not counted | Ended after 15 minutes. Its history had no violation. |
| `clients`, five nodes, seed 7, twice | Not counted | Violation 10 |
| `clients`, seeds 2 and 7, before fix 10 | 0 | `incomplete_run`: the second log did not settle. |
| `clients`, five nodes, seed 7, three times after it | 0 | The reconnects above |
| `clients`, no TLS, seed 7 | Not counted | Ended unchecked at a load average of 80 |
| `clients`, a reinstatement, seed 2 | 4 | Violation 9 |
| `load`, ext4, seed 8, tolerance 1 s | 112 | `late_outcome`, by 1,053 ms. In the same seconds the recorder's own submitting thread stalled 34 times, for up to 616 ms. |

The runs at `741f53e` are in [the measurements](measurements-0.2.md). Each had `--clusters 1` unless stated, and the tolerance of 250 ms.

```sh
run_check.py --faults 250 --operator-rounds 15 --scheduled-rounds 3 --seed 101
run_check.py --faults 450 --scheduled-rounds 0 --rate 10000 --clusters 3 --seed 105
run_check.py --faults 100 --operator-rounds 8 --scheduled-rounds 0 --rate 10000 --file-system ext4 --nodes 5 --seed 102
# With --workload clients --faults 0 --admin-timeout 1s:
run_check.py --operator-rounds 26 --s3 --previous-release RWAL_OF_0.1 --seed 103
run_check.py --operator-rounds 26 --nodes 5 --no-tls --seed 104
run_check.py --operator-rounds 8 --nodes 5 --operator-action status_trial --seed 7
```

## The runs at 1e4e1ee

None had a violation. Each had its own virtual 8-core machines, and TLS.

| Workload | Nodes | Disks | Variant | Faults | Confirmed | Refused | Unknown | Worst timeout overrun |
|---|---|---|---|---|---|---|---|---|
| `load` | 3 | tmpfs | Defaults | 1,073 | 17,971,286 | 3,031,738 | 208,972 | 98 ms |
| `load` | 3 | ext4 | One cluster | 436 | 6,335,021 | 661,633 | 55,081 | 48 ms |
| `load` | 3 | ext4 | Separate machines, host names, S3, an empty log of 0.1 | 59 | 14,444,262 | 32,941 | 6,748 | 6 ms |
| `clients` | 3 | tmpfs | Defaults | 101 | 174,287 | 8,046 | 332 | Not checked |
| `clients` | 5 | tmpfs | S3 | 100 | 161,245 | 9,115 | 1,395 | Not checked |
| `clients` | 3 | tmpfs | Upgraded from 0.1 | 100 | 125,792 | 5,812 | 471 | Not checked |
