# lead-20: one rejecting etcd endpoint blocks a failover

A model tester of the unrun leads found it. One endpoint answered 403, and no node used the healthy one again.

**Cause.** Any rejection ended the request, and made its endpoint the preferred one.

**Fix.** Only answers from etcd's replicated state do that: an exceeded quota, and errors of authentication. Any other rejection
is a failure of that endpoint, and is reported if no endpoint succeeds.

**Test.** `test_etcd_request_continues_after_a_rejecting_endpoint`.

**Cost.** A missing permission is reported only after all endpoints have answered or timed out.
