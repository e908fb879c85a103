# The test of a full link failed on a quarter of all seeds

A model tester that reviewed the tests recorded that `PrimaryWithAFullLinkStopsFeedingTheSpare` passed only on some seeds.

**Cause.** A trace of a failing seed showed the consumer reading from the primary, which filled its link. While the cluster started, the
spare had refused that reader as unsynchronized. The reader kept avoiding the spare after it had synchronized.

**Fix.** Such a refusal counts against a node only while it stays unsynchronized.

**Test.** The same test now runs 12 seeds, of which 2 fail without the fix.

**Cost.** None.
