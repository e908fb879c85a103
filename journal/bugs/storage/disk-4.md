# disk-4: a recovered log of large commits got no primary

A model tester of disks recovered commits of 4 MiB with a lowered `log_budget`.

**Cause.** The smaller segments of an empty node hold one such commit each, so the log exceeded its catch-up space.

**Fix.** Since [disk-5](disk-5.md), the empty nodes take the whole log. The estimate in `check_recovered_size` is unchanged.

**Test.** Those of disk-5.

**Cost.** See disk-5.
