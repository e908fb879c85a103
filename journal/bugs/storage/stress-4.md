# stress-4: a padded node could not catch up

Found by a model tester of overload and limits, and as known-4 by the simulator (seed 8018858).

- **Symptom.** A node that had flushed small commits one by one had no room for the log of the others, and no primary returned.
- **Cause.** Each flush is padded to 4 KiB, and nothing but a trim freed that space.
- **Fix.** A store whose budget is used up compacts its closed segments, one atomic rename at a time. A catch-up may also use half
  of the segments that the disk bound allows beyond the budget, which covers the padding of the current segment.
- **Rejected.** Extra segments alone have no bound, because padding can take most of a budget. A local trim does not help while a
  consumer holds the log.
- **Test.** `tests/simulation/test/full_log_test.cpp` has the failover and the case of the seed, and
  `tests/unit/storage/compaction_test.cpp` each crash point.
- **Cost.** A compaction reads and writes each affected segment, and holds up to two in memory. It needs room for one file, so a
  full file system prevents it.
