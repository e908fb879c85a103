# upgrade-7: `reinstate` after a restore of release 0.3 rejected shared lsns

Found by a model tester (part: upgrade).

- **Symptom.** Release 0.3 had restored to an lsn inside a batch. After `rwal reinstate`, the shared lsns of that batch got `log_mismatch`.
- **Cause.** Its marker lacks the last shared lsn, so the fork was placed before that batch.
- **Fix.** For such a marker, the fork is the start of the restored log's first epoch, from its last snapshot.
- **Test.** `RestorePointTest.FindsTheForkOfAMarkerWithoutASharedLsnInTheEpochHistory`.
- **Cost.** A few requests for each such marker. Without a readable snapshot the fork stays earlier, which only rejects more.
