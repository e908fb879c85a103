# binding-6: a wallet whose files were overwritten in place silently lost a confirmed payout

**Found by.** A model tester of the bindings and connectors.

**How it showed.** An operator copied a recent backup of the database, its `-wal` and its `-shm` file over those of a running instance. The
next checkpoint had a valid checksum and lacked a payout. After a restart, that player's balance was 0 instead of 500.

**Cause.** A checkpoint added its entries to whatever position the file had. The inodes and the main file's modification time were unchanged.

**Fix.** A checkpoint fails unless the file has the position that this process opened or last wrote. It also compares the modification time of
the `-wal` file, because SQLite's cache hides an overwrite without the `-shm` file. The instance then exits without merging that log.

**Test.** `DatabaseTest.CheckpointFailsAfterItsWriteAheadLogIsOverwritten`, whose two cases failed without the fix.

**Cost.** An instance also exits if another program changes the modification time of its `-wal` file, as it does for the main file.
