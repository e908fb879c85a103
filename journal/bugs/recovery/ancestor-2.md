# ancestor-2: `rwal recover` took a finished restore of 0.3 for a failed recovery

Found by a model tester (part: ancestor).

- **Symptom.** `rwal recover` of 0.3 failed after it marked etcd, and 0.3 restored the log with another etcd and the same `log_name`. Before that log
  had archived an object, this release repeated the recovery. Both logs confirmed commits.
- **Cause.** The fix of [overlap-1](overlap-1.md) accepted every such successor without objects, also one that etcd's record does not name.
- **Fix.** Such a successor counts as an interrupted recovery only if etcd's record names it. Otherwise the command refuses.
- **Test.** `RecoveryPlanTest.SuccessorOfEarlierReleaseIsAnAttemptOnlyIfEtcdNamesIt`.
- **Cost.** The command also refuses if a later attempt failed between its marks in etcd and in the archive.
