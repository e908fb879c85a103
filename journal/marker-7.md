# marker-7: a writer name with "deny", "denied" or "listfile" in `writer_certificates` stops every client (rank 4)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: docs/security.md (`writer_certificates.NAME`); `cluster.toml` can be the same on every machine. Two new changes conflict.
- Trigger: `writer_certificates.denied-bets = ["ledger-a"]` in a file without `deny_list_file`.
- Effect: the full validation accepts the file, but `rwal read` (any client that loads it) fails: `unknown key "denied-bets" ..., expected deny_list_file`. A writer named `log_name` fails with "is inside a table".
- Cause: src/config/config.cpp:75-85 applies both checks to the keys of every table.
- Script: marker-writer-name-stops-every-client
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
