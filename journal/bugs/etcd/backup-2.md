# backup-2: status hides a dead etcd member or an outdated endpoint

A model tester of the operator's tools found it. Status had `can_fail_over` and no problem. The loss of the primary's machine,
with its etcd member, then stopped all commits.

**Cause.** The check of the record succeeds through any one endpoint. The probe of each member discarded its result, and ran only
with TLS or a password.

**Fix.** Nodes always probe several endpoints, with a linearizable read. Two consecutive failures give the problem
`etcd_endpoint_failing`. `can_fail_over` is false if one more failure would leave no majority of the endpoints.

**Test.** `test_failed_etcd_member_clears_can_fail_over_until_it_returns`.

**Cost.** One linearizable read per second and node.
