# lead-23: no checkpoint ended `log_full` on a small file system

Found by a model tester of the leads of other testers.

- **Symptom.** With room for two segments, commits stayed refused although the consumer was at `commit_lsn`.
- **Cause.** The current segment is never recycled, and a commit needed more space than the other one had.
- **Fix.** An idle store in that state starts a new segment, so that the old one can be trimmed.
- **Test.** `ClosesOnlySegmentIfFullFileSystemAdmitsNoCommit` in `tests/unit/storage/compaction_test.cpp`.
- **Cost.** None. Room for one segment still admits no commit.
