# The manual of release 0.5, followed by a new user

A model followed the guides at `0e0b4a05`, on `rwal dev` clusters with `log_budget=256MiB` and a `file://` archive. It read only the manual, the `--help`
texts, the API documentation and the ledger test with its build commands. It did not run `scripts/demo`, `scripts/test` or the installation steps of the Java and Go guides.

## Guides

| Guide | What ran | Where the page and the program differed |
|---|---|---|
| README | The commands by hand | Nowhere |
| Many logs | Create, list, delete, fill the volume | An empty log is deleted without `--discard-commits`. Without `node_budget`, the volume's space is not always additional; see below. |
| Growing | Add, drain, remove, kill and restart | A restarted node got its primaries back after 18-21 s in two runs, not 10 s. |
| Recovery, one created log | Recover, restore, reinstate | Nowhere |
| Recovery, the initial log | All steps, on 3 and 6 nodes | **Moving the other data directories away also removed the created logs' replicas, and every created log stopped.** Moving only `identity`, `snapshot-*` and `segment-*` kept them writable with all commits. |
| Recovery, a lost cluster | `--all` under a new name | `--all` excludes every option of the table. It succeeded without `--source-cluster`. |
| Recovery, a copy | The initial log and a created log | `--log NAME`, which the page on drills suggested, needs running nodes. `--log-id` works. |
| Archive | Setup before and after `rwal init`, outage, override | The override acts on one log, and frees nothing without a consumer. |
| Security | A brand's certificate, revocation and its removal | **The revoked certificate kept committing until the nodes restarted with `deny_list_file`.** The page named no restart. |
| etcd | All keys deleted, rebuild | Nowhere |
| Slow commits | 20 ms per flush on all nodes | Nowhere |
| Three sites | `--primary-rack`, loss and return of a rack, without link delays | Nowhere |
| Time | Ranges, formats, reset, without wrong clocks | Nowhere |
| Discovery | The Python loop, list, problems, retire | Without `--log`, a cluster whose engine is on a created log prints `No engines.` |

The pages now say what the program does. The disk format also lacked the file `catalog`.

## Program defects, not fixed by this check

1. `rwal recover` of the initial log prints "move the data directories of the other nodes away", also in a cluster with created logs. Those directories can hold all replicas of a log. It has since been fixed.
2. Without `node_budget`, the space depends on the order of events. With a log created at the start and a full initial log, the created log took 80 MB and the node 377 MiB.
   With the log created after 8 s and an empty, prewritten initial log, it took 266 MB and the node 601 MiB.
3. Two seconds after `rwal node remove`, just as that node got SIGTERM, `rwal cluster status` listed it as `active`, reported "no primary" for the writable initial log, and suggested `rwal recover`.
   This happened once. A run that waited 12 s did not show it.
4. With every key deleted from etcd, `rwal cluster status` counted "Cannot fail over: 1" of 4 logs, and also said that no created log can fail over. It has since been fixed:
   a created log now reports its node's `etcd_catalog_stale`, `etcd_catalog_unreadable` and `no_quorum`, and on the primary these clear `can_fail_over`.
   The flag ignores a hold on the standby alone, the first 3 s without a quorum, and the short hold while a node reads a new generation.
   Publishing the problems as `prevents_failover` was rejected: an idle log has no tick that would withdraw them, so they could block a later failover.
5. With the archive's directory missing, the action for `log_full` was "wait: archiving is in progress", beside the problem "archiving fails". It has since been fixed.
   Archiving counts as stalled only after 10 s, and the primary does not know of the uploader's errors. Until then, the action now names both cases.

## Ledgers

The model wrote one ledger in Go and one in Java, without seeing the examples. Both compiled and passed `tests/bindings/test_ledgers.py` at the first attempt, with 6 and with 50 kills.
They are not kept. The two guides lacked only that a confirmed commit has been applied, and how to answer a repeated request. The API documentation and `docs/engines.md` had both.
