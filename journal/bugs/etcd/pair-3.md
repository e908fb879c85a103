# pair-3: `rwal init` created the record in an endpoint of another etcd cluster

**Found by.** A model tester of failover, storage and etcd (pair).

**How it showed.** The second of three endpoints ran as a cluster of its own. `rwal init` exited with 0, and only that endpoint had the record. Status listed the two
healthy members as failing. Script: `pair-init-writes-record-to-other-etcd`.

**Cause.** Answers without the key counted together, whatever their cluster, and the last of them became the preferred endpoint. The response to the creating
transaction has the key, so it was final. The member monitor then preferred the cluster with the key.

**Fix.** That of [pair-1](pair-1.md). Answers without the key count for each cluster, and the monitor uses the selection of the requests.

**Test.** `CreatesRecordOnlyInClusterOfMostEndpoints`, which failed without the fix.

**Cost.** See pair-1.
