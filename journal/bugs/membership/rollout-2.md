# rollout-2: `rwal node add` of a spare hid a failed update of etcd

**Found by.** A model tester of the operator's procedures (rollout).

**How it showed.** A spare that had been moved once was moved again, with `--servers` or during an outage of etcd. The command exited with 0, but etcd kept the previous
assignment. Once the node was a member, it refused to restart. Script: `rollout-node-add-hides-etcd-failure`.

**Cause.** The command ignored etcd's error unless the node was a member. A readmission likewise left the node in etcd's `removed_nodes`.

**Fix.** Each move and each readmission checks etcd first, and fails if it cannot record the change. A repetition fails too while etcd is unavailable. A new node still needs no etcd.

**Test.** `test_node_commands_change_both_the_log_and_etcd_or_neither` now also moves the spare, which failed without the fix.

**Cost.** Those commands need `--config` and etcd.
