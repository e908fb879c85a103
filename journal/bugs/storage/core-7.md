# core-7: files that are replaced under a member leave commits with one copy

A model tester of the core copied a running standby's files and renamed the copies over them. Later commits were confirmed, but
were not in its directory, and status had no problem.

**Cause.** The store wrote and scrubbed through open descriptors, and compared only names with the directory.

**Fix.** After each flush and each snapshot, and in each scrub step, the store checks that the name still refers to the open file
(device and inode) and that a segment has its full size. If not, the segment counts as damaged, and the flush is repeated in
another file before it is acknowledged. Snapshots are opened again. A node whose whole directory was replaced exits, because its
lock does not cover the new one. The identity is always opened by name.

**Test.** `DetachedFileTest`, and `test_member_stores_commits_after_its_files_are_replaced_by_copies`.

**Cost.** Three system calls without disk I/O for each flush, and for each segment in each scrub step. Not measured.
