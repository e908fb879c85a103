# marker-2: without index keys, one lost object silently truncates the history (rank 3)

**Found by.** A model tester of archives and restores. **Open:** no fix has been tried yet.

- Promise: O26, "`rwal verify` reports a loss" (docs/archive.md, Missing objects). Takes two faults: a store or copy without its (last) index keys, which this release supports, and one missing data object among the unindexed ones.
- Effect: `verify` exits with 0 ("intact: lsn=1 to lsn=1"), `read --archive` and `inspect` end there, and `restore` exits with 0, says "later commits are not in the archive", and reuses the lsns, although intact objects with later lsns are in the store (also seen: 4 of 16 commits). With index keys `verify` reports the loss.
- Cause: src/archive/format/archive_head.cpp, `list_continuing_objects`: an intact object that does not continue `head` is ignored; `completeness` covers only damaged ones. A crash of the uploader can leave such a hole too, but only among the last unrecorded objects (at most 64); nothing is printed in either case.
- Script: marker-unindexed-loss-truncates-history
- Repeated: at least 2 of 2 runs with the trigger; the control exits with 0.
