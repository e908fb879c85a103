# runbook-5: an endpoint of another etcd cluster blocks a failover

**Found by.** A model tester (runbook).

**How it showed.** An etcd member lost its data and was started as a cluster of its own. Status reported nothing. After the primary's failure, the nodes kept
asking that endpoint, found no record, and did not fail over.

**Cause.** Any answer with the status 200 was final, and made its endpoint the preferred one.

**Fix.** An answer without the key counts only from a majority of the endpoints, or from half of them while the others fail. The member monitor
compares cluster ids, and counts an endpoint of another cluster as failing.

**Test.** `BypassesAndReportsEndpointOfAnotherCluster`.

**Cost.** If more than half of `etcd.endpoints` are outdated, `rwal init`, `restore` and `etcd rebuild` fail with `unavailable` until they are corrected.
