# core-5: a silently failed stream stays while disks are slow

A model tester of the core found it. With flushes of 70 ms everywhere, one connection that dropped its packets stopped all
commits.

**Cause.** The timeout of a stream restarted while the follower's disk was not responsive, which a slow disk never is. The relay
had the same rule.

**Fix.** The timeout pauses while that disk is stalled, and runs at half speed while it is slow. It never restarts without
progress, so repeated short stalls do not hide the failure either.

**Test.** `UnequalDiskTest.SilentStreamIsReplacedWhileAllDisksAreSlow`.

**Cost.** None.
