# archive-11: a missing last object blocked every offline command

Found by a model tester of the archive.

- **Symptom.** `read --archive --to`, `read --digest` and `restore --to-lsn` failed for commits before the lost object.
- **Cause.** Every command first opened the object of the last index key.
- **Fix.** A request with a last lsn falls back to the last readable object, if that reaches it.
- **Test.** `tests/cluster/test_recovery_preconditions.py`.
- **Cost.** None.
