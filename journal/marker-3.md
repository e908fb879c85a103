# marker-3: the marker of a failed restore disables the check for a lost marker (rank 3)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: docs/archive.md: "Commands select no other log without `--log-id`"; O26.
- Trigger: log B continues A. One restore of B fails (full disk) and leaves its marker. B's marker is lost.
- Effect: `verify` ("intact: lsn=1 to lsn=1"), `read --archive` and `restore --source` select the superseded A and exit with 0 without B's commits. `inspect` does not name the lost marker. (`restore` without `--source` fails later, with log_mismatch.)
- Cause: src/archive/format/unmarked_logs.cpp:27-32 exempts the parent of any marker, also of one that is no copy (empty `source_url`) and was never completed.
- Script: marker-failed-restore-hides-lost-marker
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
