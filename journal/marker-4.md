# marker-4: after an expiry, a store without its empty objects "holds no batch", and `init` accepts it (rank 3-4)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: O26; docs/archive-format.md:79 and the changelog ("include the last objects that lack their index keys"); `rwal init` refuses archived history.
- Trigger: `rwal archive expire` has run once; a copy of the store lacks the empty objects.
- Effect: every data object is intact, but `verify`, `read --archive` and `restore` fail with "the archive holds no batch of this log" (for a restored log: "loss: ... batch_index=1"), `inspect` prints `first_lsn=2 last_lsn=0`, and `rwal init` with the same log_name exits with 0 over that history.
- Cause: `list_continuing_objects` (archive_head.cpp) starts at the zero point or the parent's end, which has expired; `find_last_stored_lsn` then returns 0 (log_setup.cpp:30-32). The first object's header has the expired point.
- Script: marker-expired-archive-without-index-restores-nothing
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
