# Unequal disks, lasting faults and unhelpful consumers in random seeds

A quarter of the seeds draw a latency for each disk, up to 60 ms. In 40% the consumer checkpoints only on request or in small steps, and in a
quarter it never reopens its reader. About 14% end with one node failed for good, and require commits, reads and uploads meanwhile.

The first 3,000 seeds showed no fault of the product, and four of the simulator:

- A node without `archive_url` and a failed node are two faults: no second node verifies uploads, and the log fills. The trial omits that case.
- An engine's `timeout` of 128 ms cannot cover two flushes of 60 to 180 ms. Engine seeds draw at most 10 ms.
- After members had replaced committed batches, the checker compared a spare's trim with that of the new branch. It now uses the spare's branch.
- Snapshots of 52 KiB exceeded 5% of a 1 MiB budget, because the limits of their tables are not scaled. Each now has its documented 10 MiB,
  and the other files have lost the 5%.
