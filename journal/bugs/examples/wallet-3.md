# wallet-3: A backup that is copied over a running wallet's file destroys both states

Found by a model developer, by reading.

**Symptom.** After `cp` over the file, checkpoints still succeeded, so the log could release their commits. The next start found
a corrupt mixture of the backup and those checkpoints.

**Cause.** The instance compared only inode numbers, which `cp` keeps. SQLite also merged its `-wal` file into the backup at the exit.

**Fix.** A checkpoint fails if the file's modification time has changed since the previous one, or if its header is that of a
backup. With that header, SQLite merges nothing at the exit, so the restart continues from the backup.

**Limit.** A copy that `seed` did not make has no such header. It is still mixed, and the next start fails with `corruption`.

**Test.** `DatabaseTest.CheckpointFailsAfterItsFileIsOverwritten` and `InstanceDoesNotModifyBackupThatOverwritesItsFile`. Both
failed without the fix.

**Cost.** `touch` on the file also ends the instance.
