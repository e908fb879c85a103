# failover-2: a dead etcd member keeps a lossy primary

A model tester of the fixes of failover and the clients found it. It was a regression of the fix of [backup-2](backup-2.md), and
was never released.

**Cause.** The policy read every problem that clears `can_fail_over` as an inability to change the epoch.

**Fix.** `can_change_epoch` excepts `etcd_endpoint_failing`, for the link trial and for the ranking. That problem never hides
another one in a heartbeat.

**Test.** `FailoverPolicyTest.FailingEtcdEndpointAloneDoesNotDisqualifyANode`.

**Cost.** None.
