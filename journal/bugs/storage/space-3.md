# space-3: EMFILE was reported as a full file system

A developer, by reading, found it.

**Cause.** EMFILE and ENOSPC had one error code, so the log's capacity shrank too.

**Fix.** A separate code, and the problem `descriptors_exhausted`.

**Test.** `ReportsLackOfDescriptorsInsteadOfFullFileSystem`.

**Cost.** None.
