# overlap-1: a failed recovery of an earlier release could not be repeated

Found by a model tester (part: overlap).

- **Symptom.** `rwal recover` of release 0.3 or 0.2 failed after it wrote its marker. The repetition with this release refused, and named a log that
  did not exist.
- **Cause.** The fix of [marker-5](marker-5.md) took every marker of an earlier release for a finished successor.
- **Fix.** Such a successor with the same `log_name` and no object counts as an interrupted recovery again, if etcd's record has the mark too.
- **Test.** `test_recovery_repeats_an_attempt_of_an_earlier_release`.
- **Cost.** None.
