# marker-6: an lsn of a log without a marker selected another branch's commits

Found by a model tester (part: marker).

- **Symptom.** After `rwal restore --log-id` past a lost marker, a reader resumed at an lsn of that log without a `log_id`, and got the restored log's
  commit.
- **Cause.** A restore and `rwal reinstate` knew the related branches only from markers.
- **Fix.** Each log that has objects but no marker is a related branch, and so are its successors. Its last snapshot gives the fork.
- **Test.** `RestorePointTest.RecordsABranchWhoseMarkerIsLostAndItsSuccessor`.
- **Cost.** If that snapshot is unreadable or shows no relation, every stored lsn needs its `log_id`.
