# `rwal-wallet seed --from FILE-partial --database FILE` truncates its source and hangs

**Found by.** A model tester of engines, writer names and the wallet. **Open:** no fix has been tried yet.

- Effect: the source, a valid checkpoint, has 0 bytes, and the command has not exited after 8 s.
- Cause: examples/wallet/database_files.cpp:99 truncates `FILE-partial` without comparing it with the source.
- Script: owner-wallet-seed-truncates-source. Control: 0. Suggested rank 4.
- Repeated in every run (at least 2).
