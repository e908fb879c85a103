# disk-1: a member acknowledged commits behind a deleted segment

A model tester of disks deleted a standby's current segment. Its directory then ended before confirmed commits.

**Cause.** A recovery replays from the snapshot, and ends at the first damaged segment. Later flushes were acknowledged anyway.

**Fix.** Each flush checks all segments after the snapshot. The node acknowledges nothing behind a `ReplayGap`, and saves a
snapshot as soon as the gap's end is committed. Otherwise it waits for the repair, which can read a deleted file through its
descriptor.

**Test.** `DeletedSegmentTest`.

**Cost.** Three system calls for each flush and each closed segment after the snapshot, normally at most four. Not measured.
