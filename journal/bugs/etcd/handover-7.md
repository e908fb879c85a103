# handover-7: restarting the nodes for a forced etcd member leaves the log without a primary

**Found by.** A model tester (handover). The fix of [quorum-4](quorum-4.md) caused it.

**How it shows.** Two of three etcd members and the primary are lost, and the last member starts with `--force-new-cluster`. The nodes refuse
it. The operator corrects `etcd.endpoints` and restarts them, as the manual advised. The restarted standby cannot continue alone, so commits
stop until the primary returns or `rwal recover` runs. Nothing is lost.

**Cause.** The refusal is intended, but `etcd.endpoints` changes only by a restart.

**Fix.** A node reloads `etcd.endpoints` from its file once a second, so the remedy needs no restart. The script no longer restarts the nodes: a
standby that restarts while its primary is lost cannot continue, by design.

**Test.** `handover-etcd-remedy-restarts-last-member` in `tests/reproductions`.
