# space-4: status blamed a consumer on a file system with room for one segment

A developer, by reading, found it.

**Cause.** `log_full` always named the log's holder, although no trim frees the only segment.

**Fix.** The error and its action name the file system.

**Test.** `BlamesNoConsumerIfFileSystemHoldsOneSegment`.

**Cost.** None.
