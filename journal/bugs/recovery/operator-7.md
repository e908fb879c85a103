# operator-7: the truncation of `rwal recover` was undone

Found by a model tester of the operator's tools.

- **Symptom.** After a recovery at a damaged segment, the log ended later than printed, or never got a primary.
- **Cause.** The store was reopened between the snapshot and the truncation, so the truncation frame followed the intact flushes
  of the damaged segment. Each later replay had released those batches as committed, and took the frame for a torn write.
- **Fix.** `LogStore::rewind_log` starts a new segment at the end, and one snapshot switches to it together with the new state.
  The command then reopens and verifies the directory before it writes etcd's record.
- **Elsewhere.** A running node truncates only uncommitted batches, which a replay still holds. `rwal restore` now also reopens
  its directory.
- **Test.** `tests/unit/recovery/forced_recovery_test.cpp`, scenario `DamagedSegmentWithCommittedPrefix`. Its repetition after
  each crash point now requires exactly the planned end.
- **Cost.** `rwal recover` reads the directory once more.
