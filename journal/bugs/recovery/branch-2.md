# branch-2: one member without the store blocked a restart

**Found by.** A model tester of the fixes.

**How it showed.** After a power loss, the log had no primary although the other member had read the archive.

**Cause.** The fix of known-11 required each member's own read of the mark.

**Fix.** A node also starts beside a started member that has an archive. A spare does not count, because a restore permits one to be silent.

**Test.** `RecordMonitorTest.OnlyAStartedMemberWithAnArchiveReplacesTheOwnReadOfTheMark`.

**Cost.** None.
