# connector-7: The wallet saves into a deleted file

Found by a model tester (clients and connectors).

**Symptom.** After its file was replaced, the wallet kept releasing the log, and could not start again.

**Cause.** SQLite reports no error for an unlinked file.

**Fix.** A save fails unless the database and its `-wal` file are still those that were opened.

**Test.** `DatabaseTest.CheckpointFailsAfterItsFileIsDeleted`.

**Cost.** None.
