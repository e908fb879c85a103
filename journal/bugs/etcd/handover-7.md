# handover-7: restarting the nodes for a forced etcd member leaves the log without a primary (open)

**Found by.** A model tester (handover). The fix of [quorum-4](quorum-4.md) caused it.

**How it shows.** Two of three etcd members and the primary are lost, and the last member starts with `--force-new-cluster`. The nodes refuse
it. The operator corrects `etcd.endpoints` and restarts them, as the manual advised. The restarted standby cannot continue alone, so commits
stop until the primary returns or `rwal recover` runs. Nothing is lost.

**Cause.** The refusal is intended, but `etcd.endpoints` changes only by a restart.

**Not fixed.** No change of the behavior was tried, because it was found too late to test one. The manual and the error now advise adding an etcd member
first, with which the script's control resumes. The fix of quorum-4 stays, because that bug allowed two primaries.

**Test.** `handover-etcd-remedy-restarts-last-member` in `tests/reproductions`, as an expected failure.
