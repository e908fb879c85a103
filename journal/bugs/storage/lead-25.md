# lead-25: a shortened unused segment is used

A model tester of open leads cut 4 KiB from the primary's unused segments. Commits were flushed into them, but a recovery skips a
short file.

**Cause.** The size was checked only at the start of the process.

**Fix.** The check of [core-7](core-7.md) includes the size, and also precedes the first flush of a segment. A short unused file
is prewritten again.

**Test.** `DetachedFileTest.FlushSkipsShortenedUnusedSegment`.

**Cost.** See core-7.
