# owner-9: `rwal-wallet seed --from FILE-partial --database FILE` truncated its source and hung

**Found by.** A model tester of engines, writer names and the wallet.

**How it showed.** The source, a valid checkpoint, had 0 bytes, and the command had not exited after 8 s.

**Cause.** `create_database_atomically` truncated `FILE-partial` without comparing it with the source. It also removed a source that had the
name of one of SQLite's auxiliary files, such as `FILE-wal`.

**Fix.** It first compares the source's inode with each file that it would overwrite or remove, and fails with `invalid_argument`.

**Test.** `DatabaseTest.CopyRefusesSourceThatItWouldOverwrite`, which failed without the fix.

**Cost.** Such a source must be renamed first.
