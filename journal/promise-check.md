# The promise check of release 0.3

A model that had written none of the system extended the check and wrote the fixes below. The work was the list of what
[the check of 0.2](promise-check-0.2.md) had not tested, and the new parts.

## Design

| Need | Choice | Rejected |
|---|---|---|
| The engine host, leases, `confirm_read` and discovery | A third workload, which runs the networked wallet under all faults and operator actions | The wallet inside `clients`: its history has no branches, so a fork would violate linearizability. |
| The C++ recorder on a log that has data of 0.1 | `rwal append` of 0.1 writes one more stream of the same history. | A first lsn in the checker would leave the old commits unchecked. |
| Parallel connections and the spare's feed | `connection_loss` permanently drops half of a node's connections, often during a catch-up. | A reset tells the sender, and so tests less. |
| Commit times | Each confirmed commit is compared with the true time, outside the periods of `rwal history`. | |

Unit tests give the checker a violation of each new rule. Each also failed on a running cluster with a seeded bug:

| Seeded bug | Rule |
|---|---|
| The wallet answers a read without `confirm_read`. | `not_linearizable` |
| A batch gets the primary's own time. | `wrong_time` |
| A proof omits the commits at the end of its period. | `wrong_period` |
| A new primary treats each lease as ended for 300 ms. | `spurious_takeover` |
| A watch ignores updates after 4 s. | `stale_instance` |

The last bug passed runs of 8 and 20 faults, and failed one of 50: it needs a later takeover. A lease bug that applied only until the holder's first renewal passed four trials.

## Findings in the product

| Found by | Fault | State |
|---|---|---|
| `config` fuzzer | `parse_duration` read beyond a text without a terminator, through `from_chars` of libstdc++ 12. | Fixed |
| `metadata` fuzzer | A number in etcd's record was converted without a range check. | Fixed |
| `metadata` fuzzer | A snapshot's state could name a later format than its prefix. The node would then write a snapshot that it cannot read. | Fixed |
| `wallet` fuzzer | `encode_request` kept the document sizes of a reused header. | Fixed |
| Engine seed 45911714 | A crash during a repair left `segment.repair` beyond the budget. | Fixed |
| Seed 4031495 | The archive had a fork mark and no readable branch that matched the node, so the plan of `rwal recover` failed on an intact directory. It now warns. | Fixed |
| Engine seed 44058878 | Three restarts while the log was full each provided a reserve, and control records used it. The directory exceeded its bound. | Open |
| Seed 4005231 | An unverified upload of batches 104 to 173 was damaged, and a second uploader stored 104 to 172 and 173. A fault deleted the last object. The store check accepted the damaged one by its header, so the log was recycled, and no link led to batches 104 to 172. | Fixed |

In seed 4005231 each batch still has an intact copy, but damage in the last chunk would have lost batch 173. That needs both a damaged upload and the loss of an acknowledged object.

| Option | Assessment |
|---|---|
| Mark rejected objects in the store | The trace shows no rejection of this one. |
| Download only objects that overlap a neighbor | Built, with a unit test of this case. It does not help if the store loses all verified objects of the range, which then equals damage of an acknowledged object. |
| Download each object in its last check before recycling | Complete, and doubles the downloads. Not measured. |
| Record the verified objects' checksums in the log | Complete, and needs a new field. Not built. |

Seed 44058878 is a conflict of two promises. A cap on the extra segments would bound the disk, but then a restarted engine could not open its
writer on a full log, which [the reserve](limit-exits.md) exists for. The check is unchanged, and the manual names the exception.

One run with five nodes under ASan violated `late_outcome` by up to 396 ms (seed 311, at a load average of 18 on 8 cores). One network thread ran no callback
for 330 ms, while the other client's did. In a shorter run with a sampler, which passed with 162 ms, network threads waited for a core for up to 384 ms of 515 ms.
That suggests starvation and does not prove it. The later runs under ASan have three nodes.

## Findings in the tests

| Test | Fault | Replacement |
|---|---|---|
| Segment fuzzer | It ended within a second on `unsupported_version`, a documented answer. | It accepts that answer, and requires unchanged segments. |
| Drills with `--s3` | Their configuration refused the source, so none ran. | They permit it. |
| `wait_for_confirmations` | It could start to read inside a line. | It skips the first line. |
| Engine seeds 44010030 and 44019550 | The simulated instance advanced its consumer at its start, which a full log refused. The first guess was a deadlock of the product, but the real host keeps the position. | After `log_full`, the model does the same. |
| Engine seed 45807036 | Deleting an extra segment's file ended its allowance in the budget check, and the repair then violated that. | The allowance returns with that file. |

The replaced trial `stop.committed_batch_truncation` of [the open seeds](open-seeds.md) is as strict as before. An analysis of seeds 20700084 and 40003254
led to the same change independently.

## Runs

These runs, between `924ee2b` and `59aedcb`, had no violation. Seven more ended on mistakes in the harness, two of them because libfaketime aborts under ASan.

| Workload | Variant | Faults |
|---|---|---|
| `load` | Two clusters | 594 |
| `load` | TSan | 247 |
| `load` | Five nodes, ext4, upgraded from 0.1 through 0.2 | 253 |
| `load` | 250,000/s, no archive | 109 |
| `load` | Dropped connections, slow links and new authorities | 139 |
| `load` | Separate machines, with three power losses of a virtual machine | 130 |
| `clients` | Five nodes | 184 |
| `clients` | S3, upgraded from 0.1 through 0.2 | 114 |
| `clients` | Clocks, searches, proofs, restores and expiry | 233 |
| `wallet` | Defaults | 202 |
| `wallet` | S3 | 403 |
| `wallet` | TSan | 122 |

The runs at 650f588, below, had these options. `RELEASES` is `--previous-release` for 0.1 and then for 0.2.

```sh
run_check.py --faults 800 --operator-rounds 20 --scheduled-rounds 3 --seed 401
# With --clusters 1:
run_check.py --faults 100 --rate 250000 --no-archive --scheduled-rounds 2 --seed 403
run_check.py RELEASES --faults 150 --operator-rounds 10 --scheduled-rounds 3 --nodes 5 --file-system ext4 --seed 408
# Also with --admin-timeout 1s:
run_check.py --workload wallet --faults 150 --operator-rounds 21 --seed 404
run_check.py RELEASES --workload clients --s3 --faults 0 --operator-rounds 38 --seed 405
# Also with --faults 100 --rate 5000, under ASan and under TSan:
run_check.py --burst-rate 40000 --scheduled-rounds 3 --operator-rounds 20 --file-system ext4 --seed 406
run_check.py --burst-rate 20000 --scheduled-rounds 2 --operator-rounds 10 --seed 407
```

On separate machines, release 0.1 committed 320 MB, more than the budget. All nodes then restarted on 0.2, and rolled to 0.3 and format 3 under the recorder's
10,000 commits/s. Each machine followed one timetable of 14 kinds of fault, while 2% of the S3 requests failed. The run ended with a scan of both members' disks and `rwal verify --digest`.

## The repeat at 650f588

These runs had TLS, and each had its own virtual 8-core machines. Only the run under TSan violated a rule, `late_outcome`.

| Workload | Nodes | Disks | Variant | Faults | Confirmed | Refused | Unknown | Worst timeout overrun |
|---|---|---|---|---|---|---|---|---|
| `load` | 3 | tmpfs | Two clusters | 932 | 15,004,451 | 1,510,421 | 179,146 | 40 ms |
| `load` | 3 | tmpfs | 250,000/s offered throughout, no archive | 111 | 10,772,333 | 2,932,002 | 113,569 | 101 ms |
| `load` | 5 | ext4 | Upgraded from 0.1 through 0.2 | 189 | 5,778,350 | 1,446,898 | 83,657 | 96 ms |
| `load` | 3 | ext4 | ASan and UBSan | 155 | 1,346,008 | 85,276 | 25,439 | 87 ms |
| `load` | 3 | tmpfs | TSan | 132 | 806,696 | 256,215 | 19,370 | 338 ms |
| `load` | 3 | ext4 | Separate machines, host names, S3, data of 0.1, upgraded through 0.2 | 114 | 4,315,422 | 230,365 | 12,584 | 5 ms |
| `clients` | 3 | tmpfs | S3, upgraded from 0.1 through 0.2 | 133 | 177,424 | 10,311 | 3,221 | Not checked |
| `wallet` | 3 | tmpfs | 65,319 requests | 150 | Not counted | Not counted | Not counted | Not checked |

Each of the nine targets of `scripts/fuzz` ran for 10 minutes without a finding. Four of 150,000 simulator seeds failed, and none of 20,000 with `--engines`.
Seeds from 5000000 and 6000001 ran at 650f588, and those from 8000001 at f7a455c; each series had 50,000.

- Seed 6033728: the fault cuts all power and deletes the live objects, and expects no earlier check of the store to survive. A heartbeat that n4 had sent 0.4 s before
  the fault was delayed by a partition, and reached the restarted primary, which trimmed on it. The first guess, that the primary checked an outdated head, was wrong.
  A store that loses objects between a check and a trim has the same effect. Neither the product nor the check is changed.
- Seed 8018858: n3 is the only complete node. It chooses n2, whose remaining space is the reserve, so the last 23 commits do not fit, and each attempt times out.
  It never tries the empty n1. Not fixed.
- Seed 8011686: lsn 223 is the last trimmed commit, and the requested time is between it and lsn 224. Seed 5044034 has the same message and was not traced.
- TSan: the late outcomes followed a failover, while the client's submissions also fell to a fifth of their rate. Its threads were not sampled.

## The repeat at ee19517

docs/guarantees.md has the runs. They shared 8 cores with builds and other tests. Each had `--clusters 1`:

```sh
run_check.py --faults 150 --operator-rounds 20
run_check.py --workload clients --faults 40 --operator-rounds 38
run_check.py --workload wallet --faults 60 --operator-rounds 21
```

The later product changes concern only `rwal recover`, `rwal restore`, the RocksDB example and one error message.

The simulator ran 10,000 seeds from 74000000, and 5,000 from 75000000 with `--engines`. In seed 74002223, delayed heartbeats of the spare's previous process
made the restarted primary reject the current one for a `failure_timeout`. Neither the product nor the trial is changed.

Before that, 33,000 seeds on earlier commits had four failures. One is branch-10, and one is stream-1. Two more, 72011844 and 72012622, repeat
stream-1's `synchronization timed out`, and were not traced further. All four pass at ee19517, but other changes may have shifted them.
