# engine-17: A restored wallet backup pays a retry twice

Found by a model tester (engines).

**Symptom.** After SIGKILL, a backup was copied over the database. It loaded with the current balances and the backup's
receipts.

**Cause.** SQLite applied the killed instance's `-wal` file to the copy.

**Fix.** A copy from `seed` is not in WAL mode, so a `-wal` file beside it cannot be its own. An instance deletes that file
under its lock, and `seed` and `audit` refuse it. This also covers backups of 0.3. The checksum of engine-2 refuses any other
mixture.

**Test.** `DatabaseTest.RestoredBackupIgnoresWriteAheadLogOfKilledInstance`.

**Cost.** None.
