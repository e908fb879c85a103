# lead-17: a recovery with an old etcd backup rejected valid positions

Found by a model tester of the leads of other testers.

- **Symptom.** `recover` reported every commit as lost, and each lsn without a `log_id` got `log_mismatch`.
- **Cause.** The log of etcd's record, an ancestor of the directory's log, was taken for an unrelated one.
- **Fix.** The command looks that log up in the lineage, and keeps the shared lsn.
- **Test.** `RelatesRecordOfAncestorByLineage` in `tests/unit/recovery/recovery_plan_test.cpp`.
- **Cost.** None.
