# core-1: a stalled primary stays if the spare is faster than the standby

A model tester of the core found it. So did one of limits and stress (stress-1). With slow members and a fast spare, status had
`can_fail_over`, but a stall of the primary stopped all commits.

**Cause.** The handover required a standby without any disk fault, and "slower than the spare" counted as one. It also required a
spare with space, and responsive disks on both.

**Fix.** Faults are ranked: stalled, without space, slow. Only a fault of the standby that is at least as severe blocks a
handover. `propose_degraded_pair` replaces a stalled member by any node that completes flushes, after a grace period. Two slow
members are replaced if two faster spares could form a pair.

**Test.** `UnequalDiskTest`, `FailoverPolicyTest.NodeWithoutSpaceOutranksAndReplacesAStalledNode`, and `LastingFaultTest`, which
draws a latency for each disk and requires commits while a fault lasts. 14 of its 60 seeds fail without the fix.

**Cost.** A stall of over `failure_timeout` plus the grace period now causes an epoch change even if the new pair is slow.
