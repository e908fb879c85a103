# handover-4: a full primary kept its role if the unreachable spare had missed 16 MiB

**Found by.** A model tester (handover), in the first fix of [quorum-2](quorum-2.md).

**How it showed.** As quorum-2, with 30 MB of commits after the link to the spare went down. 352 of 480 commits were refused with `log_full`.
Script: `handover-full-primary-cut-from-lagging-spare`.

**Cause.** The takeover required a spare within 16 MiB, and a spare without a link to the primary cannot catch up.

**Fix.** The second fix of quorum-2: the spare need only be responsive. That file gives the cost.

**Test.** `StandbyReplacesAPrimaryWithoutSpaceOnlyIfThatDoesNotReachTheSpare`.
