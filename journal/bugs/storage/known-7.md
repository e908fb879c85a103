# known-7: restarts of a full log exceeded the disk bound

Found by a model tester of overload and limits, after the simulator (seed 44058878).

- **Symptom.** The data directory grew by about 3 MiB with each restart.
- **Cause.** Each start granted a new reserve beyond the budget, without a limit.
- **Fix.** The store derives the number of extra segments from the documented bound, and restarts leave the last 13 MiB for epoch
  starts and releases. Extra segments in the log also count against the space for commits.
- **Elsewhere.** The simulator's check gave its allowance to any reused name of a deleted extra segment. It now forgets those
  names once the disk is repaired.
- **Test.** `RestartsStayWithinBoundAndLeaveMinimumReserve` in `tests/unit/storage/compaction_test.cpp`.
- **Cost.** A log that stays full through so many epoch changes that their compacted records fill that space needs a higher
  `log_budget`.
