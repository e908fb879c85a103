# client-23: a full log refused small checkpoints

Found by a model tester of the clients.

- **Symptom.** After about 1,500 checkpoints inside the oldest segment, each further one failed with `log_full`.
- **Cause.** Each checkpoint took a padded flush of 4 KiB from a fixed reserve.
- **Fix.** The store keeps the reserve of all control records with up to half of its extra segments, and the compaction of
  stress-4 recovers their padding.
- **Test.** `SmallFlushesDoNotUseUpControlReserve` in `tests/unit/storage/compaction_test.cpp`.
- **Cost.** The records themselves still take space, so their number on a full log is finite.
