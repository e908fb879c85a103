# disk-5: a spare above a lowered budget could not catch up

A model tester of disks lowered `log_budget` while the spare lacked five commits.

**Cause.** Catch-up space ended at a fixed distance beyond the budget.

**Fix.** A store that cannot compact offers `excess_catch_up_bytes`. The sender uses them if the follower has no trimmed segment,
and no lower budget than the sender.

**Test.** `OffersExcessSpaceAboveLoweredBudgetOnlyIfNoCompactionCanMakeRoom`, and `ExcessCatchUpTest`.

**Cost.** After a change of the budget, a follower grows until it holds the existing log.
