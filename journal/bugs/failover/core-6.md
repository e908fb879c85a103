# core-6: a stalled standby stays beside a slow primary

A model tester of the core found it. With flushes of 70 ms on the primary, a stall of the standby stopped all commits beside a
healthy spare.

**Cause.** The rule that two slow disks among three change nothing also applied to a standby that was stalled or without space.

**Fix.** That rule applies only to a slow standby. See [core-1](core-1.md) for the ranking, and for the same mistake in the
handover.

**Test.** `UnequalDiskTest.StalledMemberIsReplacedBesideASlowMember` and `LastingFaultTest`.

**Cost.** None.
