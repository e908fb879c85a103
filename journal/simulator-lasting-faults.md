# Unequal disks, lasting faults and unhelpful consumers in random seeds

A quarter of the seeds draw a latency for each disk, up to 60 ms. In 40% the consumer checkpoints only on request or in small steps, and in a
quarter it never reopens its reader. About 14% end with one node failed for good, and require commits, reads and uploads meanwhile.

The first 3,000 seeds showed no fault of the product, and four of the simulator:

- A node without `archive_url` and a failed node are two faults: no second node verifies uploads, and the log fills. The trial omits that case.
- An engine's `timeout` of 128 ms cannot cover two flushes of 60 to 180 ms. Engine seeds draw at most 10 ms.
- After members had replaced committed batches, the checker compared a spare's trim with that of the new branch. It now uses the spare's branch.
- Snapshots of 52 KiB exceeded 5% of a 1 MiB budget, because the limits of their tables are not scaled. Each now has its documented 10 MiB,
  and the other files have lost the 5%.

## Independent check

A model that did not write these changes read them, and tightened two.

| Change | Verdict |
|---|---|
| Disk bound | Right for the segments, which lost their 5%. But 10 MiB for each file named `snapshot*` is several simulated budgets, so a growing table or a leaked file passed. Now only the two snapshot files have an allowance, of 256 KiB each. |
| Trim check | Right for a snapshot on the replaced branch. One in the prefix of both branches also got the replaced branch's limit, which is weaker than before. It now gets the lower of the two. |

Three tests replayed one seed and asserted only that it had no violation, although each change of the simulator gives a seed another run.
Directed tests replace them, and assert that their case occurs: `RecoveryPlanTest.HasAPlanIfNoArchivedBranchMatchesTheNode` and the two of
`FullLogInstanceTest`. Those check the node's side. The simulated instance's fallback after `log_full` is test code, which only random seeds run.
