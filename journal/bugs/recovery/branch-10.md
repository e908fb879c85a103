# branch-10: `rwal recover` judged a node's tail by a copied cluster's objects

Found by the simulator, in one of 6,000 new seeds. It was not shown on separate processes.

**Symptom.** The plan discarded a confirmed commit as "never confirmed: a later epoch replaced them". If the copy's epoch equalled the
node's, it instead kept an unverified tail as verified.

**Cause.** The plan selected a branch that agrees with the node's archived position, which can be far behind. It then read the epochs after
the node's last committed batch without checking that they continue that batch.

**Fix.** The first of those batches must be the successor of the last committed one. Otherwise the plan warns, and uses only etcd's record.

**Test.** `RecoveryPlanTest.IgnoresArchivedBranchThatForksAfterTheArchivedPosition`, which fails in both ways without the fix.

**Cost.** None.
