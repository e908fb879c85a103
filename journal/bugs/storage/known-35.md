# known-35: a deleted segment leaves commits with one copy until the next scrub step

A model tester of the known issues deleted the standby's current segment. The next commit was confirmed, and was only in the
primary's directory.

**Cause.** Only the scrub looked for deleted files.

**Fix.** The check after each flush of [core-7](core-7.md). The flush goes to a new segment, and the deleted one is repaired from
another node. Until that repair ends, the directory has a gap, as after any loss of a segment.

**Test.** `DetachedFileTest.FlushLeavesDeletedSegmentWithoutScrub`.

**Cost.** See core-7.
