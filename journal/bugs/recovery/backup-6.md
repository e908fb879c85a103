# backup-6: many etcd records blocked `recover` and `restore`

Found by a model tester of backups and restores.

- **Symptom.** With about 1,250 records of drills, both commands failed.
- **Cause.** `list_records` read all records in one response, which is limited to 1 MiB.
- **Fix.** It reads pages of 64 records.
- **Test.** `ListsRecordsThatExceedOneResponse` in `tests/unit/metadata/etcd_store_test.cpp`.
- **Cost.** None.
