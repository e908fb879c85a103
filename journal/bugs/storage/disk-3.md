# disk-3: a node with a damaged tail never caught up above a lowered budget

A model tester of disks damaged the spare's last segment and lowered `log_budget`.

**Cause.** An unrecovered tail prevents compaction until the first flush, for which there was no space.

**Fix.** Such a node offers the space of [disk-5](disk-5.md), and compacts after its first flush.

**Test.** `OffersExcessSpaceAboveLoweredBudgetIfUnrecoveredTailPreventsCompaction`.

**Cost.** See disk-5.
