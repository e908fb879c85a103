# Checks of the engine host on a running cluster

These checks use only the public API. They first ran
against the host of 0.2, with an `is_active` that always returns true, since programs for 0.2 make no such check.

| Check | Host of 0.2 |
|---|---|
| `engine_ownership_test.cpp`, `engine_lease_test.cpp` | All 6 tests fail |
| `engine_state_test.cpp` | 4 of 6 fail. The tests of a concurrent writer and of an exception during a save pass. |
| Shared balances through faults | A stale read sets a balance of 53 to 1 |
| A restore under another name | No result after 90 s |

The benchmarks ran on a busy machine with 8 cores, one release after the other. The takeover had 5 trials on 0.2 and 10 now.

| Measurement | Host of 0.2 | Now |
|---|---|---|
| `engine-other-writer`: commits/s alone | 818, 865, 825 | 1,079, 906, 828 |
| The same, beside another writer | 20, 20, 20 | 765, 566, 609 |
| `engine-lagging-follower`: median gap | 4.5 ms | 6.4 ms |
| The same, worst gap | 5.4 ms | 14.7 ms |

Two guesses were wrong:

- The lagging follower never won a trial of that benchmark on 0.2, so the benchmark shows only that the takeover is fast.
  `CurrentFollowerTakesOverBeforeLaggingFollower` lets the lagging follower observe the lease first, and fails on 0.2.
- Without validation, the RocksDB example stored no part of an invalid batch when it closed. We did not reproduce a flush
  that overlaps the failed write. The example now validates each batch, so that it does not depend on that timing.
