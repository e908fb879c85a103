# pair-3: `rwal init` creates the record in the endpoint of another etcd cluster; status then blames the healthy members

**Found by.** A model tester of failover, storage and etcd. **Open:** no fix has been tried yet.

Script: pair-init-writes-record-to-other-etcd. Caused in part by eb078fc.
- Promise: docs/etcd.md Checks; O6, O30.
- Trigger: the second of three endpoints runs as a cluster of its own when `rwal init` runs (by the code, also a restore under a new name; not run).
- Effect: init exits with 0, and only that endpoint has the record. Status lists the two HEALTHY members as failing, with the remedy "repair those members". Once the stray member is stopped, "etcd has no record of this log", and a kill of the primary stops commits.
- Cause: src/metadata/etcd_transport.cpp post_request: the response that completes the majority of missing keys sets preferred_endpoint_index_ (the second endpoint), and the creating txn always returns "kvs". etcd_member_monitor.cpp select_cluster_id ranks key_count before endpoint_count.
- Suggested rank: 4.
- Repeated 2 of 2; --control gives 0.
